// Numbers as the page shows them.

export const TICKS_PER_SECOND = 10;

export function formatCount(count: number): string {
  return count.toLocaleString("en");
}

export function formatQuantity(count: number, noun: string): string {
  return `${formatCount(count)} ${noun}${count === 1 ? "" : "s"}`;
}

export function formatTime(tick: number): string {
  return `${formatCount(tick / TICKS_PER_SECOND)} s`;
}
