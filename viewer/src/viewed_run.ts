// What the page knows of one run, apart from its ticks.

import { describeError } from "./dom";
import { fetchHazards, type Hazard } from "./hazards";
import { type Catalog, type Closure, type Counts, type Definition, RunClient, type RunState, type Shape } from "./run_client";
import type { ListedRun } from "./run_list";
import { getShapeKey } from "./shapes";

export class ViewedRun {
  state: RunState = { state: "live", end_reason: null, committed_tick_count: 0, description: "" };
  /** Why the last update of `state` failed; null if it succeeded. */
  error: string | null = null;
  closures: Closure[] = [];
  /** Empty until they are loaded, which needs the world file. */
  hazards: Hazard[] = [];
  hazardError: string | null = null;
  readonly roads: Shape[];
  /** The tick at which each evacuation zone is ordered to leave. */
  readonly orderTicks: Map<Shape, number>;
  private readonly shapesByKey: Map<string, Shape>;

  private constructor(readonly entry: ListedRun, readonly client: RunClient, readonly catalog: Catalog, { starts = [] }: Definition) {
    this.roads = catalog.shapes.filter(({ kind }) => kind === "road");
    this.orderTicks = new Map(catalog.shapes.filter(({ kind }) => kind === "evacuation_zone").map((shape, index) => [shape, starts[index]?.tick ?? 0]));
    this.shapesByKey = new Map(catalog.shapes.map((shape) => [getShapeKey(shape), shape]));
  }

  static async openRun(entry: ListedRun): Promise<ViewedRun> {
    const client = new RunClient(`/runs/${entry.id}`);
    const [catalog, definition] = await Promise.all([client.fetchJson<Catalog>("/catalog"), client.fetchJson<Definition>("/definition")]);
    const run = new ViewedRun(entry, client, catalog, definition);
    fetchHazards(client).then((hazards) => (run.hazards = hazards), (error) => (run.hazardError = describeError(error)));
    await run.updateState();
    return run;
  }

  async updateState(): Promise<void> {
    try {
      const state = await this.client.fetchJson<RunState>("/state");
      // An exit may have become full.
      if (state.description !== this.state.description) this.closures = await this.client.fetchJson<Closure[]>("/closures");
      [this.state, this.error] = [state, null];
    } catch (error) {
      this.error = describeError(error);
    }
  }

  getName(): string {
    return this.state.name || this.entry.label;
  }

  findShape(key: string): Shape | undefined {
    return this.shapesByKey.get(key);
  }

  fetchCounts(tick: number): Promise<Counts> {
    return this.client.fetchJson<Counts>(`/ticks/${tick}/counts`);
  }

  /** The last tick up to `tick` whose state is stored; `tick` itself past the end of the run. */
  async findStoredTick(tick: number): Promise<number> {
    return tick < this.state.committed_tick_count ? (await this.fetchCounts(tick)).tick : tick;
  }
}
