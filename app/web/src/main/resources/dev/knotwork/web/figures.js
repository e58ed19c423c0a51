// The row of headline figures.

import { h, show } from './dom.js';
import { SPAN_MILLIS, busyShare } from './history.js';
import { count, counted, percent, roughly, sum } from './units.js';

export function showFigures(status, { points, workers }) {
  const latest = points.at(-1);
  const slots = sum(workers, worker => worker.slots);
  const live = sum(workers, worker => worker.liveCalls);
  show('figures',
    figure('Calls run a second', latest ? count(latest.executions) : '…', `${roughly(live)} under way`,
      trend(points, 'executions')),
    figure('Slots busy', percent(busyShare(workers)), `of ${count(slots)}, on ${counted(workers.length, 'worker')}`,
      trend(points, 'busy', 1)),
    figure('Requests a second', latest ? count(latest.requests) : '…', latest?.requests ? `${percent(latest.merged)} stop at a hub` : 'at all hubs',
      trend(points, 'requests')),
    savedResults(status.shards));
}

/** Only a shard's leader counts its results. */
function savedResults(shards) {
  const silent = shards.filter(shard => !shard.leader).length;
  return silent
    ? figure('Saved results', 'unknown', `no leader in ${count(silent)} of ${counted(shards.length, 'shard')}`)
    : figure('Saved results', count(sum(shards, shard => shard.results)), `${roughly(sum(shards, shard => shard.claims))} more claimed`);
}

function figure(name, value, note, chart) {
  return h('section.figure', h('div', h('h2', name), h('strong', value), h('span.quiet', note)), chart);
}

/** A line from a floor of 0, over as much of the last two minutes as the page has seen. */
function trend(points, field, top = Math.max(1, ...points.map(point => point[field]))) {
  if (points.length < 2) return null;
  const start = points[0].millis;
  const span = Math.min(SPAN_MILLIS, points.at(-1).millis - start);
  const line = points.map(point => `${((point.millis - start) / span) * 100},${100 - (point[field] / top) * 95}`).join(' ');
  return h('svg', { viewBox: '0 0 100 100', preserveAspectRatio: 'none', 'aria-hidden': 'true' },
    h('polygon', { points: `0,100 ${line} 100,100` }),
    h('polyline', { points: line }));
}
