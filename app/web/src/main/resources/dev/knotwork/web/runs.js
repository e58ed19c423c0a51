// The list of runs, and one run's functions.

import { bar, clipped, h, show, table } from './dom.js';
import { bytes, count, moment, percent, roughly, sum, time } from './units.js';

export const isOpen = run => ['RUNNING', 'DETACHED', 'WAITING'].includes(run.state);
export const nameOf = run => run.name || run.id;

/** The open runs, oldest first, and then those that ended last. The cluster lists them in the order of opening and ending. */
export function inOrder(runs) {
  const ended = runs.filter(run => !isOpen(run)).reverse();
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
  const size = Math.max(run.accepted, run.expected);
  const toCome = (run.state === 'DETACHED' ? run.accepted : size) - run.finished;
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
    h('td.number', run.state === 'ABANDONED' && '≥ ', time(run.seconds)),
    h('td.number', run.state === 'DETACHED' && h('span.tag', 'detached'),
      run.contained > 0 && h('span.tag', `${roughly(run.contained)} contained`),
      run.state === 'RUNNING' && h('span.tag.narrow', 'running'), timeLeft(run, toCome, openEnded)));
}

function timeLeft(run, calls, openEnded) {
  if (run.state === 'ABANDONED') return ['abandoned', h('small.quiet', 'end unknown')];
  if (!isOpen(run) || run.state === 'WAITING') return run.state.toLowerCase();
  if (calls <= 0) return h('span.quiet', 'idle');
  // The cluster gives no rate during a stall, or until it has measured one afterwards.
  return run.finished > 0 && run.callsPerSecond > 0
    ? h('span.left', h('b', openEnded ? '≥ ' : '', time(Math.max(1, calls / run.callsPerSecond))), h('span.narrow', ' left'))
    : h('span.left.quiet', h('span.narrow', 'time left '), 'unknown');
}

export function showFunctions({ run, functions, failure }) {
  const cpu = sum(functions, it => it.cpuNanos);
  const rows = functions.map(it => h('tr',
    clipped('td.wide.code', it.name),
    labelled('requests', count(it.requests)),
    labelled('executions', count(it.executions)),
    labelled('duplicates', percent(Math.max(0, 1 - it.executions / Math.max(1, it.requests)))),
    labelled('CPU', time(it.cpuNanos / 1e9)),
    h('td.bar.short', bar(it.cpuNanos, cpu, 'Share of CPU')),
    labelled('each', it.executions ? time(it.cpuNanos / 1e9 / it.executions) : '–'),
    labelled('of results', bytes(it.resultBytes))));
  show('functions',
    h('h2.clipped', 'Functions ', h('small', `of run ${run.id} · ${run.name}`)),
    failure ? [h('p', 'A call threw this after the program had left:'), h('pre.code.failure', failure)] : aboutItsEnd(run),
    run.contained > 0 && h('p', `Its answers rest on contained failures: ${count(run.contained)} or more. Its program's standard error lists them.`),
    h('div.scrolls', table(['Function', '>Requests', '>Executions', '>Duplicates', '>CPU', '', '>Each', '>Results'],
      rows, 'No worker has reported a call of this run.')));
}

/** A phone has no room for the table's headings. */
export function labelled(label, text) {
  return h('td.number', text, h('span.narrow.quiet', ` ${label}`));
}

function aboutItsEnd({ id, state }) {
  if (state === 'ABANDONED') {
    return h('p.quiet', 'Its client never said that the program had ended. It may have been stopped, or have ended while the cluster was out of reach.');
  }
  return state === 'FAILED' && h('p.quiet',
    "This run failed, and the reason is on its program's standard error. If it was submitted, ", h('span.code', `knotwork fetch ${id}`),
    ' prints that. ', h('span.code', `knotwork logs ${id}`), ' shows what its functions printed.');
}

export function showNoFunctions(why) {
  show('functions', h('h2', 'Functions'), h('p.quiet', why));
}
