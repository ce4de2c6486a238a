// Numbers and times, as people read them.

export const sum = (items, term) => items.reduce((total, item) => total + term(item), 0);
export const count = (number) => Math.round(number).toLocaleString("en");
export const millis = (ms) => `${ms < 10 ? ms.toFixed(1) : count(ms)} ms`;
export const plural = (number, noun) => `${count(number)} ${noun}${number === 1 ? "" : "s"}`;

const compact = new Intl.NumberFormat("en", { notation: "compact" });
export const brief = (number) => compact.format(number);

export function ago(ms) {
  const seconds = Math.max(0, Math.round(ms / 1000));
  if (seconds < 100) return `${seconds} s ago`;
  if (seconds < 6000) return `${Math.round(seconds / 60)} min ago`;
  return `${count(seconds / 3600)} h ago`;
}
