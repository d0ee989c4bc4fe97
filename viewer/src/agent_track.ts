// One agent of one run, over the ticks that have been shown.

import * as THREE from "three";
import { METRES_PER_MILLIMETRE, makeGeometry } from "./floor_plan";
import { formatQuantity, formatTime } from "./format";
import { buildRibbons, makeRibbonMaterial, screenUniforms } from "./ribbons";
import type { AgentState, RunClient } from "./run_client";

/** No agent moves further between two ticks than the first per tick, plus the second. */
const MAX_STEP_MM = 7000;
const SEARCH_MARGIN_MM = 100_000;
const MAX_SEARCH_RADIUS_MM = 2 ** 31 - 1;
const MAX_TRAIL_POINT_COUNT = 5000;
const STANDING_SPEED = 0.2;
export const SELECTION_COLOR = new THREE.Color(0xffe600);
const trailMaterial = makeRibbonMaterial(SELECTION_COLOR, 2, 0.8);
const markerMaterial = new THREE.ShaderMaterial({
  uniforms: { ...screenUniforms, color: { value: SELECTION_COLOR } },
  transparent: true,
  depthTest: false,
  vertexShader: `
    uniform float pixelRatio;
    void main() {
      gl_Position = projectionMatrix * modelViewMatrix * vec4(position, 1.0);
      gl_PointSize = 28.0 * pixelRatio;
    }`,
  fragmentShader: `
    uniform vec3 color;
    void main() {
      if (abs(length(gl_PointCoord - 0.5) - 0.44) > 0.05) discard;
      gl_FragColor = vec4(color, 1.0);
    }`,
});

function describeKind({ kind, free_speed, person_count }: AgentState): string {
  if (kind === "passenger") return kind;
  return kind === "pedestrian" ? `pedestrian, free speed ${free_speed?.toFixed(1)} m/s` : `${kind} with ${formatQuantity(person_count, "person")}`;
}

function describeMotion({ kind, service, position, speed, is_trapped, is_parked }: AgentState): string {
  if (kind === "passenger") return `riding with ${service}`;
  if (is_trapped) return "trapped: it has no route to an open exit";
  if (kind === "cabin") return `at an elevation of ${(position[2] * METRES_PER_MILLIMETRE).toFixed(1)} m`;
  if (is_parked) return "parked";
  return speed < STANDING_SPEED ? "standing" : `${kind === "pedestrian" ? "walking" : "driving"} at ${speed.toFixed(1)} m/s`;
}

export class AgentTrack {
  /** By tick; null where the agent is absent. */
  private readonly states = new Map<number, AgentState | null>();

  /** `firstPosition` is where the first search starts. */
  constructor(private readonly client: RunClient, readonly id: number, private readonly firstPosition: number[] = [0, 0]) {}

  async fetchState(tick: number): Promise<AgentState | null> {
    if (this.states.has(tick)) return this.states.get(tick) ?? null;
    const nearest = this.findNearestSighting(tick);
    // An agent exists for one interval of ticks, so an absence between its last sighting and `tick` decides.
    if (nearest && [...this.states].some(([other, state]) => !state && (other - nearest.tick) * (tick - other) > 0)) return null;
    const [x, y] = nearest?.position ?? this.firstPosition;
    const radius = Math.min(nearest ? SEARCH_MARGIN_MM + MAX_STEP_MM * Math.abs(tick - nearest.tick) : Infinity, MAX_SEARCH_RADIUS_MM);
    const state = await this.client.fetchJson<AgentState | null>(`/ticks/${tick}/agents/${this.id}?x=${x}&y=${y}&radius=${radius}`);
    this.states.set(tick, state);
    if (this.states.size > MAX_TRAIL_POINT_COUNT) this.states.delete(this.states.keys().next().value as number);
    return state;
  }

  /** This and the following methods need an earlier fetchState of `tick`. */
  describeState(tick: number): string[] {
    const state = this.states.get(tick);
    if (!state) {
      const nearest = this.findNearestSighting(tick);
      if (!nearest) return ["not in the run at this time"];
      return [nearest.tick < tick ? "has left the run" : "has not appeared yet", `seen at ${formatTime(nearest.tick)} ${nearest.location}`];
    }
    return [describeKind(state), ...(state.group === undefined ? [] : [`group ${state.group}`]), describeMotion(state), state.location];
  }

  /** A ring around the agent, and a line through its positions in the earlier ticks that have been shown. */
  buildMarker(tick: number): THREE.Group {
    const trail = this.listSightings().filter((state) => state.tick <= tick).sort((a, b) => a.tick - b.tick);
    const position = this.states.get(tick)?.position ?? [];
    const ring = new THREE.Points(makeGeometry(position.map((value) => value * METRES_PER_MILLIMETRE)), markerMaterial);
    Object.assign(ring, { frustumCulled: false, renderOrder: 4 });
    return new THREE.Group().add(buildRibbons([trail.flatMap((state) => state.position)], trailMaterial, 4), ring);
  }

  private listSightings(): AgentState[] {
    return [...this.states.values()].filter((state) => state !== null);
  }

  private findNearestSighting(tick: number): AgentState | null {
    const getDistance = (state: AgentState | null): number => (state ? Math.abs(state.tick - tick) : Infinity);
    return this.listSightings().reduce<AgentState | null>((nearest, state) => (getDistance(state) < getDistance(nearest) ? state : nearest), null);
  }
}
