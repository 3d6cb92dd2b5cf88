// Turns nodes' running counts into rates and percentiles, and numbers into words.

/** Percentiles are taken over this many answers, so that a quiet second does not blank them. */
const WINDOW = 10;

/** A disk's growth is taken over this long, and is not guessed from less than a quarter of it. */
const DISK_WINDOW_MS = 120_000;

export const sum = (items, value = (item) => item) =>
  items.reduce((total, item) => total + value(item), 0);
export const count = (number) => Math.round(number).toLocaleString('en');

export const percent = (share) => `${Math.floor(share * 100)}%`;

export function bytes(number) {
  const unit = Math.min(Math.floor(Math.log10(Math.max(number, 1)) / 3), 4);
  const scaled = number / 1000 ** unit;
  return `${scaled.toFixed(unit > 0 && scaled < 10 ? 1 : 0)} ${['B', 'kB', 'MB', 'GB', 'TB'][unit]}`;
}

export function duration(ms) {
  const seconds = Math.max(0, Math.round(ms / 1000));
  const minutes = Math.floor(seconds / 60);
  if (minutes >= 48 * 60) return `${Math.floor(minutes / 60 / 24)} days`;
  if (minutes >= 60) return `${Math.floor(minutes / 60)} h ${minutes % 60} min`;
  return minutes > 0 ? `${minutes} min ${seconds % 60} s` : `${seconds} s`;
}

export const wait = (ms) =>
  ms < 1000 ? `${ms} ms` : `${(ms / 1000).toFixed(ms < 10_000 ? 1 : 0)} s`;

/** A histogram knows only the bucket of a duration, so this names the bucket's bound. */
export function bound(ms) {
  if (ms === null) return '–';
  if (ms === Infinity) return 'over 10 s';
  return ms >= 1000 ? `≤ ${ms / 1000} s` : `≤ ${Math.max(ms, 1)} ms`;
}

/** The upper bound of the bucket that holds the share, or null if nothing was counted. */
export function percentile(buckets, boundsMs, share) {
  let left = Math.ceil(sum(buckets) * share);
  if (left === 0) return null;
  const bucket = buckets.findIndex((inBucket) => {
    left -= inBucket;
    return left <= 0;
  });
  return boundsMs[bucket] ?? Infinity;
}

const added = (histograms) =>
  (histograms[0] ?? []).map((_, i) => sum(histograms, (each) => each[i] ?? 0));

/** What each node has done between its last two answers. */
export class Rates {
  #last = new Map();
  #steps = new Map();
  #recent = [];

  update(vitals) {
    const fresh = [];
    for (const now of vitals) {
      const before = this.#last.get(now.id);
      this.#last.set(now.id, now);
      if (before && now.uptimeMs > before.uptimeMs) {
        const step = difference(before, now);
        this.#steps.set(now.id, step);
        fresh.push(step);
      } else if (now.uptimeMs !== before?.uptimeMs) {
        this.#steps.delete(now.id); // It is new here, or has restarted.
      }
    }
    for (const id of this.#steps.keys()) {
      if (!vitals.some((node) => node.id === id)) this.#steps.delete(id);
    }
    this.#recent = [...this.#recent.slice(1 - WINDOW), fresh];
  }

  get areKnown() {
    return this.#steps.size > 0;
  }

  of(node) {
    return this.#steps.get(node);
  }

  total(name) {
    return sum([...this.#steps.values()], (step) => step[name]);
  }

  /** All nodes' histograms of that name, over the latest few answers. */
  histogram(name, answers = WINDOW) {
    return added(
      this.#recent
        .slice(-answers)
        .flat()
        .map((step) => step[name]),
    );
  }
}

function difference(before, now) {
  const seconds = (now.uptimeMs - before.uptimeMs) / 1000;
  const grown = (name) => Math.max(0, now[name] - before[name]) / seconds;
  const buckets = (name) => now[name].map((inBucket, i) => Math.max(0, inBucket - before[name][i]));
  return {
    sealToOpen: buckets('sealToOpen'),
    writes: sum(buckets('writeWaits')) / seconds,
    forwarded: grown('forwardedRequests'),
    copied: grown('copiedBytes'),
  };
}

export const diskUsed = (disk) => 1 - disk.freeBytes / disk.totalBytes;

/** How fast each node's disk fills. */
export class DiskTrends {
  #samples = new Map();

  update(vitals) {
    for (const {id, uptimeMs, disk} of vitals.filter((node) => node.disk)) {
      const recent = (this.#samples.get(id) ?? []).filter(
        (each) => each.uptimeMs < uptimeMs && each.uptimeMs >= uptimeMs - DISK_WINDOW_MS,
      );
      this.#samples.set(id, [...recent, {uptimeMs, room: disk.freeBytes - disk.reserveBytes}]);
    }
  }

  /** Until the node refuses records: Infinity if its disk is not filling, or null if unknown. */
  msLeft(node) {
    const samples = this.#samples.get(node) ?? [];
    const [first, last] = [samples[0], samples.at(-1)];
    if (last?.room <= 0) return 0;
    if (!last || last.uptimeMs - first.uptimeMs < DISK_WINDOW_MS / 4) return null;
    const taken = first.room - last.room;
    return taken > 0 ? (last.room / taken) * (last.uptimeMs - first.uptimeMs) : Infinity;
  }
}

/** The same order as Usage.Lag's. */
const danger = (lag) => (lag.retentionUsed < 0.5 ? 0 : lag.retentionUsed);
const worstFirst = (a, b) => danger(b) - danger(a) || b.records - a.records;

/** Each node names only its worst groups, so a sum may fall short. */
export function groupsBehind(vitals) {
  const lags = vitals.flatMap((node) => node.groupsBehind).sort(worstFirst);
  return [...Map.groupBy(lags, (lag) => lag.group).values()]
    .map((parts) => ({
      ...parts[0],
      records: sum(parts, (part) => part.records),
      retentionUsed: Math.max(...parts.map((part) => part.retentionUsed)),
    }))
    .sort(worstFirst);
}
