// The routes of one run (docs/http-api.md). Coordinates are millimetres from the world's origin.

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

export interface Progress {
  committed_tick_count: number;
  is_finished: boolean;
}

export interface Layout {
  epoch: number;
  regions: { box: Box; owner: number }[];
}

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
    if (!response.ok) throw new Error((await response.json()).error);
    return response;
  }
}
