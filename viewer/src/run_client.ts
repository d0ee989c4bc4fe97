// The routes of one run (docs/http-api.md and docs/viewer.md). Coordinates are millimetres from the world's origin.

/** Minimum x, y, z, then maximum x, y, z. */
export type Box = [number, number, number, number, number, number];

export interface Shape {
  kind: "level" | "connector" | "exit" | "zone" | "door" | "road" | "evacuation_zone" | "measured_area" | "measured_line" | "lift" | "shuttle";
  id: string;
  /** Each is x, y, z, x, y, z, ... */
  rings: number[][];
}

export interface Service {
  id: string;
  kind: "train" | "shuttle" | "lift";
  capacity: number | null;
  /** The IDs of its buses or its cabin. */
  first_carrier_id: number;
  carrier_count: number;
}

export interface ServiceState {
  is_closed: boolean;
  waiting_count: number;
  /** Only of a train: null if no other calls. */
  next_arrival_tick?: number | null;
  /** While one is at the platform. */
  train?: { departure_tick: number; load: number };
}

export interface Catalog {
  name: string;
  bounds: Box;
  density_grid: { cell_size_mm: number; interval_ticks: number; layer_elevations_mm: number[] };
  levels: { id: string; elevation_mm: number }[];
  exit_ids: string[];
  door_ids: string[];
  cohorts: { id: string; count: number }[];
  services: Service[];
  shapes: Shape[];
}

export interface RunState {
  state: "live" | "stopped" | "finished";
  end_reason: string | null;
  committed_tick_count: number;
  /** The outcome so far, as reports word it. */
  description: string;
  /** Only of a cluster's run. `waiting` says why it does not advance. */
  name?: string;
  owner?: string;
  waiting?: string;
}

export interface Definition {
  /** Of each evacuation zone, and then of each hazard. */
  starts?: { tick: number }[];
}

export interface AgentState {
  tick: number;
  kind: string;
  /** A bus or cabin has no group; it and its passengers have a service. */
  group?: string;
  service?: string;
  position: [number, number, number];
  /** The position in words. */
  location: string;
  /** In m/s. Only a pedestrian has a free speed. */
  speed: number;
  free_speed?: number;
  person_count: number;
  is_trapped: boolean;
  is_parked: boolean;
}

/** Of `tick`, which is the retained one before the requested tick if the server does not recompute that. */
export interface Counts {
  tick: number;
  agent_count: number;
  trapped_count: number;
  removal_count: number;
  caught_agent_count: number;
  unborn_count: number;
  /** The agents that have passed, by the index in the catalog. */
  exit_counts: number[];
  door_counts: number[];
  /** Indexed like Catalog.services. */
  services: ServiceState[];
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
      location.replace(location.pathname + location.search);
      throw new Error("the server now has other runs");
    }
    if (!response.ok) throw new Error((await response.json()).error);
    return response;
  }
}
