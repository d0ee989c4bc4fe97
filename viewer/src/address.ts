// The settings of the view, in the fragment of the page's address.

/** Browsers refuse more than 100 changes of the address in 10 s. */
const MIN_WRITE_INTERVAL_MS = 120;
const PLAYBACK_WRITE_INTERVAL_MS = 1000;

/** Null and false are omitted. */
export type Settings = Record<string, number | string | boolean | null>;

export class Address {
  private readonly initialSettings = new URLSearchParams(location.hash.slice(1));
  private writtenHash = location.hash;
  private writeTime = -Infinity;

  constructor() {
    // history.replaceState does not fire this event.
    addEventListener("hashchange", () => location.reload());
  }

  /** These read the address with which the page was opened. */
  findText(name: string): string | null {
    return this.initialSettings.get(name);
  }

  getNumber(name: string, defaultValue: number): number {
    return Number(this.findText(name) ?? defaultValue) || 0;
  }

  /** Called for every animation frame. */
  writeSettings(settings: Settings, isPlaying: boolean): void {
    // A pasted address stays until its event has reloaded the page.
    if (location.hash !== this.writtenHash || performance.now() < this.writeTime + (isPlaying ? PLAYBACK_WRITE_INTERVAL_MS : MIN_WRITE_INTERVAL_MS)) return;
    const entries = Object.entries(settings).filter(([, value]) => value !== null && value !== false);
    const hash = `#${new URLSearchParams(entries.map(([name, value]) => [name, typeof value === "string" ? value : String(Number(Number(value).toFixed(2)))]))}`;
    if (hash === this.writtenHash) return;
    history.replaceState(null, "", hash);
    [this.writtenHash, this.writeTime] = [location.hash, performance.now()];
  }
}
