// The list of runs, and one run's functions.

import { bar, clipped, h, show, table } from './dom.js';
import { bytes, count, moment, percent, roughly, sum, time } from './units.js';

const ENDED_SHOWN = 20;

export const isOpen = run => ['RUNNING', 'DETACHED', 'WAITING'].includes(run.state);
export const nameOf = run => run.name || run.id;

/** The open runs, oldest first, and then those that ended last. The cluster lists them in the order of opening and ending. */
export function inOrder(runs) {
  const ended = runs.filter(run => !isOpen(run)).slice(-ENDED_SHOWN).reverse();
  return [...runs.filter(isOpen), ...ended];
}

export function showRuns(runs, chosen) {
  show('runs', table(['Run', 'User', 'Started', 'Progress', '', '>Calls', '>Time', '>Left'],
    runs.map(run => row(run, run.id === chosen)),
    'There have been no runs yet. Try: knotwork stress'));
}

function row(run, chosen) {
  // A client that is still there, and has not said how many calls it will make, may make more.
  const openEnded = run.state === 'RUNNING' && run.expected < run.accepted;
  const size = run.state === 'DETACHED' ? run.accepted : Math.max(run.accepted, run.expected);
  // Until a top-level call ends, only the calls beneath it show that the run is moving.
  // And a run that has answered all its calls so far is not complete until its client says so.
  const unknown = (isOpen(run) && run.finished === 0) || (run.state !== 'FINISHED' && run.finished >= size);
  return h(`tr.${run.state.toLowerCase()}`, { 'aria-current': chosen },
    h('td.wide', h('a.clipped', { href: `#${run.id}`, title: `${run.name} (${run.id})` }, nameOf(run))),
    h('td', clipped('div.user', run.user)),
    h('td.quiet', run.startedMillis > 0 && moment(run.startedMillis)),
    unknown
      ? h('td.quiet', { colspan: 2 }, `${roughly(run.executions)} calls run`)
      : [h('td.bar', bar(run.finished, size, 'Progress')), h('td.number', percent(size ? run.finished / size : 0))],
    h('td.number', { title: `${count(run.finished)} of ${count(size)}` },
      roughly(run.finished), h('span.quiet', ` of ${roughly(size)}${openEnded ? '+' : ''}`)),
    h('td.number', time(run.seconds)),
    h('td.number', run.state === 'DETACHED' && h('span.tag', 'detached'), timeLeft(run, size - run.finished, openEnded)));
}

function timeLeft(run, calls, openEnded) {
  if (!isOpen(run) || run.state === 'WAITING') return run.state.toLowerCase();
  if (calls <= 0) return h('span.quiet', 'idle');
  const seconds = calls / run.callsPerSecond;
  // The rate only fades when calls stop finishing, so an estimate far beyond the run's own pace means nothing.
  const believable = run.finished > 0 && seconds < (20 * run.seconds * calls) / run.finished;
  return believable ? h('b', openEnded ? '≥ ' : '', time(Math.max(1, seconds))) : h('span.quiet', 'unknown');
}

export function showFunctions({ run, functions }) {
  const cpu = sum(functions, it => it.cpuNanos);
  const rows = functions.map(it => h('tr',
    clipped('td.wide.code', it.name),
    h('td.number', count(it.requests)),
    h('td.number', count(it.executions)),
    h('td.number', percent(Math.max(0, 1 - it.executions / Math.max(1, it.requests)))),
    h('td.number', time(it.cpuNanos / 1e9)),
    h('td.bar.short', bar(it.cpuNanos, cpu, 'Share of CPU')),
    h('td.number', it.executions ? time(it.cpuNanos / 1e9 / it.executions) : ''),
    h('td.number', bytes(it.resultBytes))));
  show('functions',
    h('h2.clipped', 'Functions ', h('small', `of run ${run.id} · ${run.name}`)),
    h('div.scrolls', table(['Function', '>Requests', '>Executions', '>Duplicates', '>CPU', '', '>Each', '>Results'],
      rows, 'No worker has reported a call of this run.')));
}

export function showNoFunctions(why) {
  show('functions', h('h2', 'Functions'), h('p.quiet', why));
}
