// Coordinators, stalled calls and hot keys.

import { bar, clipped, h, show, table } from './dom.js';
import { nameOf } from './runs.js';
import { bytes, count, time } from './units.js';

/** The page warns well before the cluster turns calls away. */
const LOW_DISK_SHARE = 0.1;

/** A shorter wait has been reported only once, and has most likely ended since. */
const STALLED_SECONDS = 3;

let functions = new Map();

/** An answer that is stale says nothing of who votes or leads now. */
export function showCoordinators({ coordinators, shards, controlLeader, diskForecast, retentionSeconds }, stale) {
  const rows = coordinators.map(node => {
    const [kind, state] = stale ? ['unknown', 'unknown'] : !node.up ? ['unavailable', 'down'] : node.catchingUp ? ['degraded', 'catching up'] : ['healthy', 'voting'];
    const led = shards.filter(shard => !stale && node.name && shard.leader === node.name);
    const low = node.freeDiskBytes < LOW_DISK_SHARE * node.totalDiskBytes;
    return h('tr',
      h('td.wide', clipped('div', node.name || 'never heard from'), clipped('small.quiet', node.address)),
      h('td', h(`span.state.${kind}`, state)),
      h('td.leads', !stale && node.name === controlLeader && h('span.tag', 'control'), led.map(shard =>
        h('span.tag', { title: `Shard ${shard.number}: ${count(shard.results)} results` }, `s${shard.number}`))),
      h(low ? 'td.disk.low' : 'td.disk', node.up && [
        bar(node.totalDiskBytes - node.freeDiskBytes, node.totalDiskBytes, 'Disk used'),
        h('small.quiet', `${bytes(node.freeDiskBytes)} free`),
      ]));
  });
  show('coordinators',
    table(['Name', 'State', 'Leads', 'Disk'], rows),
    h('small.quiet', `${describeDisks(diskForecast)} Results are kept ${retentionSeconds ? `for ${time(retentionSeconds)}` : 'forever'}.`));
}

function describeDisks(forecast) {
  if (!forecast) return 'The disks are not filling.';
  if (forecast.secondsLeft === 0) return `The disk of ${forecast.coordinator} is too full for new calls.`;
  return `At ${bytes(forecast.bytesPerSecond)}/s, the disks will last ${time(forecast.secondsLeft)}.`;
}

export function showStalled({ stalled, runs }) {
  const names = new Map(runs.map(run => [run.id, nameOf(run)]));
  const lasting = stalled.filter(stall => stall.seconds >= STALLED_SECONDS);
  const alike = Map.groupBy(lasting, stall => JSON.stringify([stall.run, stall.parent, stall.child]));
  const rows = [...alike.values()].map(([stall, ...more]) => h('tr',
    h('td.wide', clipped('div.code', stall.parent), h('div.clipped', h('span.quiet', '↳ '), h('span.code', { title: stall.child }, stall.child))),
    h('td.number',
      more.length > 0 && h('span.tag', 'several'),
      h('b', time(stall.seconds)),
      h('small.user.clipped', h('a', { href: `#${stall.run}`, title: `It waits for key ${stall.childKey}` }, names.get(stall.run) ?? stall.run)))));
  show('stalled', table(['Call, and what it waits for', '>For'], rows, 'No call is stalled.'));
}

/** Only a key travels to a hub, so its function is known only once some call has stalled on it. */
export function showHotKeys({ hotKeys, stalled }) {
  stalled.forEach(stall => functions.set(stall.childKey, stall.child));
  functions = new Map(hotKeys.map(hot => [hot.key, functions.get(hot.key)]));
  const rows = hotKeys.map(hot => h('tr',
    h('td.wide.code.clipped', { title: hot.key }, functions.get(hot.key) ?? hot.key.slice(0, 16)),
    h('td.bar.short', bar(hot.requests, hotKeys[0].requests, 'Requests')),
    h('td.number', count(hot.requests)),
    h('td.number.quiet', hot.shardRequests ? count(hot.shardRequests) : '–')));
  show('hot', table(['Key', '', '>At hubs', '>At shard'], rows, 'No key has had two callers at once.'));
}
