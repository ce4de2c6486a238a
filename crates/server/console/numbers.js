// Numbers and times, as people read them.

export const sum = (items, term) => items.reduce((total, item) => total + term(item), 0);
export const count = (number) => Math.round(number).toLocaleString("en");
export const millis = (ms) => `${ms < 10 ? ms.toFixed(1) : count(ms)} ms`;
export const plural = (number, noun) => `${count(number)} ${noun}${number === 1 ? "" : "s"}`;

const compact = new Intl.NumberFormat("en", { notation: "compact" });
export const brief = (number) => compact.format(number);

export function duration(ms) {
  const seconds = Math.max(0, Math.round(ms / 1000));
  if (seconds < 100) return `${seconds} s`;
  if (seconds < 6000) return `${Math.round(seconds / 60)} min`;
  return `${count(seconds / 3600)} h`;
}

export const ago = (ms) => `${duration(ms)} ago`;
