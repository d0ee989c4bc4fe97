// The routes of one run (docs/http-api.md and docs/viewer.md). Coordinates are millimetres from the world's origin.

/** Minimum x, y, z, then maximum x, y, z. */
export type Box = [number, number, number, number, number, number];

export interface Shape {
  kind: "level" | "connector" | "exit" | "zone" | "door" | "road";
  id: string;
  /** Each is x, y, z, x, y, z, ... */
  rings: number[][];
}

export interface Catalog {
  name: string;
  bounds: Box;
  density_grid: { cell_size_mm: number; interval_ticks: number; layer_elevations_mm: number[] };
  levels: { id: string; elevation_mm: number }[];
  cohorts: { id: string; count: number }[];
  shapes: Shape[];
}

export interface RunState {
  state: "live" | "stopped" | "finished";
  end_reason: string | null;
  committed_tick_count: number;
  /** The outcome so far, as reports word it. */
  description: string;
}

/** Of `tick`, which is the retained one before the requested tick if the server does not recompute that. */
export interface Counts {
  tick: number;
  agent_count: number;
  trapped_count: number;
  removal_count: number;
  unborn_count: number;
}

export interface Closure {
  /** An index of Catalog.shapes. */
  shape: number;
  first_tick: number;
  end_tick: number | null;
  is_full: boolean;
}

export interface Layout {
  epoch: number;
  regions: { box: Box; owner: number }[];
}

/** Identifies the runs that the server had when the page was loaded. */
let servedRuns: string | null = null;

export class RunClient {
  constructor(private readonly path: string) {}

  async fetchJson<Result>(route: string): Promise<Result> {
    return (await this.fetchRoute(route)).json();
  }

  async fetchBytes(route: string): Promise<ArrayBuffer> {
    return (await this.fetchRoute(route)).arrayBuffer();
  }

  private async fetchRoute(route: string): Promise<Response> {
    const response = await fetch(this.path + route);
    const currentRuns = response.headers.get("Throng-Runs");
    servedRuns ??= currentRuns;
    if (currentRuns !== null && currentRuns !== servedRuns) {
      location.replace(location.pathname);
      throw new Error("the server now has other runs");
    }
    if (!response.ok) throw new Error((await response.json()).error);
    return response;
  }
}
