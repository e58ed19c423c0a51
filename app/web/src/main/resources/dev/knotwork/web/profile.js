// Why one run was slow: its use of slots, its critical path and its slowest calls.

import { h, show, table } from './dom.js';
import { labelled } from './runs.js';
import { count, percent, sum, time } from './units.js';

export function showProfile(summary) {
  if (!summary?.profile.busyNanos.length) return show('profile', h('h2', 'Profile'), h('p.quiet', 'A run has one once its calls have begun.'));
  const { run, profile } = summary;
  show('profile',
    h('h2', 'Profile ', h('small', `of run ${run.id}`)),
    useOfSlots(profile, run.seconds * 1e9),
    h('h3', 'Critical path ', h('small', 'the longest call, and what each waited longest for')),
    table(['Call', '>Time', '>Own', '>Waits'], path(profile), 'No long call has ended yet.'),
    h('h3', 'Slowest calls ', h('small', 'by their own time')),
    table(['Call', '>Own', '>Times usual'], slowestOfAll(summary), 'No long call has ended yet.'));
}

function useOfSlots({ busyNanos, periodNanos, slots }, nanos) {
  const whole = Math.max(nanos, (busyNanos.length - 1) * periodNanos + 1);
  const steps = busyNanos.map((busy, i) => {
    const [from, until] = [i * periodNanos, Math.min(whole, (i + 1) * periodNanos)];
    const y = 100 - 98 * Math.min(1, busy / (until - from) / (slots || 1));
    return `${(100 * from) / whole},${y} ${(100 * until) / whole},${y}`;
  }).join(' ');
  const end = 100 * Math.min(1, (busyNanos.length * periodNanos) / whole);
  const share = Math.min(1, sum(busyNanos, busy => busy) / whole / (slots || 1));
  return [
    h('p', `It used ${percent(share)} of ${count(slots)} slots, over ${time(whole / 1e9)}.`),
    h('svg', { viewBox: '0 0 100 100', preserveAspectRatio: 'none', role: 'img', 'aria-label': 'Use of slots over time' },
      h('polygon', { points: `0,100 ${steps} ${end},100` }), h('polyline', { points: steps })),
  ];
}

function path({ path: calls }) {
  const rows = calls.map(call => h('tr', named(call), labelled('in all', time(call.nanos / 1e9)),
    labelled('own', time(call.ownNanos / 1e9)), labelled('waits', count(call.waits.count))));
  const last = calls.at(-1)?.waits;
  return !last?.function ? rows : [...rows, h('tr',
    h('td.call', h('span.code', last.function), h('span.quiet', ", in a call that was short, queued or another run's")),
    labelled('in all', time(last.longestNanos / 1e9)), h('td'), h('td'))];
}

function slowestOfAll({ functions, profile }) {
  return functions.flatMap(it => slowest(it, profile)).sort((a, b) => b.call.ownNanos - a.call.ownNanos).map(it => it.row);
}

/** The usual is the mean of the function's calls that are not listed. */
function slowest({ name, executions, cpuNanos }, profile) {
  const calls = profile.slowest.filter(call => call.function === name);
  const rest = cpuNanos - sum(calls, call => call.ownNanos);
  const usual = executions > calls.length && rest > 0 && rest / (executions - calls.length);
  return calls.map(call => ({ call, row: h('tr', named(call), labelled('own', time(call.ownNanos / 1e9)),
    call.isFirst ? h('td.number.quiet', { title: 'It may have loaded classes.' }, 'first on its worker')
      : usual ? labelled('times usual', count(call.ownNanos / usual)) : h('td')) }));
}

function named(call) {
  return h('td.call', call.calls > 1 && `A chain of ${count(call.calls)} calls of `, h('span.code', call.function),
    call.arguments !== '' && h('span.code.quiet', ` ${call.arguments}`));
}
