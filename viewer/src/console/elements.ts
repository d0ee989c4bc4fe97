// Elements and texts that the console's parts share.

import { describeError, getElement, makeElement } from "../dom";

export function makeButton(text: string, onClick: () => unknown): HTMLButtonElement {
  return Object.assign(makeElement("button", "", text), { type: "button", onclick: onClick });
}

/** Without a URL, the link is disabled. */
export function setLinkUrl(link: HTMLAnchorElement, url: string | null): void {
  if (url === null) link.removeAttribute("href");
  else link.setAttribute("href", url);
}

/** Leaves an unchanged text alone, so that a selection in it stays. */
export function setText(element: Element, text: string): void {
  if (element.textContent !== text) element.textContent = text;
}

/** Calls `makeChildren` only if `content` differs from that of the previous call. */
export function updateChildren(parent: HTMLElement, content: unknown, makeChildren: () => HTMLElement[]): void {
  const key = JSON.stringify(content);
  if (parent.dataset.content !== key) parent.replaceChildren(...makeChildren());
  parent.dataset.content = key;
}

/** Shows `text` in the notice with `id`, or with null, hides it. */
export function showNotice(id: "message" | "outage", text: string | null): void {
  getElement(id).hidden = text === null;
  setText(getElement(id).children[0], text ?? "");
}

/** Shows the error of a request that the user has made. */
export async function reportFailure(action: string, request: Promise<unknown>): Promise<void> {
  try {
    await request;
    showNotice("message", null);
  } catch (error) {
    showNotice("message", `Cannot ${action}: ${describeError(error)}`);
  }
}

export function formatBytes(byteCount: number): string {
  const [unit, name] = byteCount < 1e6 ? [1e3, "kB"] : byteCount < 1e9 ? [1e6, "MB"] : [1e9, "GB"];
  return `${(byteCount / unit).toFixed(1)} ${name}`;
}

export function formatDuration(seconds: number): string {
  if (seconds < 100) return `${Math.ceil(seconds)} s`;
  return seconds < 6000 ? `${Math.round(seconds / 60)} min` : `${(seconds / 3600).toFixed(1)} h`;
}
