// Quantities as short text.

const WHOLE = new Intl.NumberFormat('en', { maximumFractionDigits: 0 });
const SHORT = new Intl.NumberFormat('en', { notation: 'compact', maximumSignificantDigits: 3 });
const THREE_DIGITS = new Intl.NumberFormat('en', { maximumSignificantDigits: 3 });

export const count = n => WHOLE.format(n);
export const roughly = n => (n < 100_000 ? count(n) : SHORT.format(n));
export const counted = (n, noun) => `${count(n)} ${noun}${n === 1 ? '' : 's'}`;

/** Rounds down, so that 100% means all. */
export const percent = share => `${Math.floor(share * 100 + 1e-9)}%`;

export const sum = (items, amount) => items.reduce((total, item) => total + amount(item), 0);

export function bytes(n) {
  const step = Math.min(4, Math.floor(Math.log10(Math.max(1, n)) / 3));
  return `${THREE_DIGITS.format(n / 1000 ** step)} ${['B', 'kB', 'MB', 'GB', 'TB'][step]}`;
}

export function time(seconds) {
  const whole = Math.round(seconds);
  if (whole >= 259_200) return `${count(whole / 86_400)} days`;
  if (whole >= 36_000) return `${count(whole / 3600)} h`;
  if (whole >= 3600) return `${count(Math.floor(whole / 3600))} h ${Math.floor(whole / 60) % 60} min`;
  if (whole >= 600) return `${Math.floor(whole / 60)} min`;
  if (whole >= 60) return `${Math.floor(whole / 60)} min ${whole % 60} s`;
  if (seconds >= 1 || seconds === 0) return `${whole < 10 ? seconds.toFixed(1) : whole} s`;
  return seconds >= 1e-3 ? `${THREE_DIGITS.format(seconds * 1e3)} ms` : `${THREE_DIGITS.format(seconds * 1e6)} µs`;
}

export const clock = millis => new Date(millis).toLocaleTimeString('en-GB');

/** The time of day, with the date if that is not today's. */
export function moment(millis) {
  const day = at => new Date(at).toLocaleDateString('en-GB', { day: 'numeric', month: 'short' });
  return day(millis) === day(Date.now()) ? clock(millis) : `${day(millis)}, ${clock(millis)}`;
}
