// The clock that all panels share: the slider, Play and the speed.

import { getElement } from "./dom";
import { TICKS_PER_SECOND } from "./format";
import type { ViewedRun } from "./viewed_run";

export class Playback {
  private readonly slider = getElement("slider");
  readonly speedPicker = getElement<HTMLSelectElement>("speed");
  isPlaying = false;

  /** `tick` is fractional during playback. */
  constructor(private readonly runs: ViewedRun[], private tick: number, speed: string | null) {
    if ([...this.speedPicker.options].some(({ value }) => value === speed)) this.speedPicker.value = speed as string;
    this.slider.oninput = () => (this.tick = this.slider.valueAsNumber);
    getElement("play").onclick = () => {
      if (!this.isPlaying && this.isAtEnd()) this.tick = 0;
      this.setPlaying(!this.isPlaying);
    };
  }

  getTick(): number {
    return Math.floor(Math.min(this.tick, this.getLastTick()));
  }

  /** Playback waits for the runs that are computing. */
  advanceTime(elapsedMs: number): void {
    if (this.isPlaying) {
      const lastLiveTick = Math.min(...this.listLiveRuns().map(({ state }) => state.committed_tick_count - 1));
      const elapsedTicks = (elapsedMs / 1000) * TICKS_PER_SECOND * Number(this.speedPicker.value);
      this.tick = Math.max(this.tick, Math.min(this.tick + elapsedTicks, lastLiveTick));
      if (this.isAtEnd()) this.setPlaying(false);
    }
    this.tick = Math.min(this.tick, this.getLastTick());
    this.slider.max = String(this.getLastTick());
    this.slider.valueAsNumber = this.getTick();
  }

  private listLiveRuns(): ViewedRun[] {
    return this.runs.filter(({ state, error }) => state.state === "live" && error === null);
  }

  private getLastTick(): number {
    return Math.max(1, ...this.runs.map(({ state }) => state.committed_tick_count)) - 1;
  }

  private isAtEnd(): boolean {
    return this.tick >= this.getLastTick() && this.runs.every(({ state }) => state.state !== "live");
  }

  private setPlaying(isPlaying: boolean): void {
    this.isPlaying = isPlaying;
    getElement("play").textContent = isPlaying ? "Pause" : "Play";
  }
}
