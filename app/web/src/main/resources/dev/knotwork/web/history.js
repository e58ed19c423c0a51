// What only a series of statuses can tell: rates and trends.

import { sum } from './units.js';

export const SPAN_MILLIS = 120_000;

export class History {
  /** For each status but the first: millis, executions and requests a second, and the busy and merged shares. */
  points = [];

  /** The connected workers, each with its rate of executions. */
  workers = [];

  /** The workers that have been lost, each with when it was last seen. */
  lost = [];

  #seen = new Map();
  #last;

  add(status, millis) {
    if (millis === this.#last?.millis) return;
    this.workers = status.workers.map(worker => {
      const before = this.#seen.get(worker.name);
      const rate = before ? (growth(worker, before, 'executions') * 1000) / (millis - before.millis) : 0;
      return { ...worker, rate, millis };
    });
    this.#seen = new Map(this.workers.map(worker => [worker.name, worker]));
    this.lost = status.lostWorkers.map(worker => ({ ...worker, millis: millis - 1000 * worker.secondsAgo }));
    if (this.#last) this.#addPoint(status, millis);
    this.#last = { millis, hubs: new Map(status.hubs.map(hub => [hub.name, hub])) };
  }

  #addPoint(status, millis) {
    const atHubs = field => sum(status.hubs, hub => growth(hub, this.#last.hubs.get(hub.name) ?? hub, field));
    this.points = this.points.filter(point => millis - point.millis <= SPAN_MILLIS);
    this.points.push({
      millis,
      executions: sum(this.workers, worker => worker.rate),
      requests: (atHubs('requests') * 1000) / (millis - this.#last.millis),
      merged: atHubs('requests') ? Math.max(0, 1 - atHubs('forwarded') / atHubs('requests')) : 0,
      busy: busyShare(this.workers),
    });
  }
}

export function busyShare(workers) {
  return sum(workers, worker => worker.load * worker.slots) / (sum(workers, worker => worker.slots) || 1);
}

/** A total starts again from 0 when its node does. */
function growth(now, before, field) {
  return Math.max(0, now[field] - before[field]);
}
