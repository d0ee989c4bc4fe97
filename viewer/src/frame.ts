// Loads everything that a panel shows of one tick. It changes nothing on the screen, so that all panels can switch to a tick at once.

import * as THREE from "three";
import type { AgentTrack } from "./agent_track";
import { buildAgents, buildDensity, countPoints } from "./crowd";
import { type DrawnCarrier, listCarriers } from "./entities";
import type { Floor } from "./floor";
import { formatCount, formatQuantity, formatTime } from "./format";
import { buildRegions } from "./regions";
import type { Box, Closure, Counts, Layout } from "./run_client";
import { buildTrains, summarizeServices } from "./services";
import { Traffic } from "./traffic";
import type { ViewedRun } from "./viewed_run";

export interface FrameRequest {
  tick: number;
  /** The agents to show; null for none. */
  box: Box | null;
  /** Whether density shows the world outside `box`. Otherwise `box` covers the view. */
  hasDensity: boolean;
  /** The elevation of the only floor to show, or null for all. */
  floor: number | null;
  hasRegions: boolean;
}

export interface Frame {
  floor: Floor;
  /** Null if the frame has no tick. */
  counts: Counts | null;
  closures: Closure[];
  entities: ArrayBuffer | null;
  carriers: DrawnCarrier[];
  traffic: Traffic | null;
  content: THREE.Group;
  captionLines: string[];
  /** Whether the state at the requested tick is unknown. */
  isCutOff: boolean;
  hasFailed: boolean;
}

export function makeEmptyFrame(floor: Floor, error?: string): Frame {
  return { floor, counts: null, closures: [], entities: null, carriers: [], traffic: null, content: new THREE.Group(), captionLines: error ? [error] : [], isCutOff: true, hasFailed: error !== undefined };
}

function describeCounts({ tick, agent_count, trapped_count, removal_count, caught_agent_count, unborn_count }: Counts): string {
  const trapped = trapped_count > 0 ? ` (${formatCount(trapped_count)} trapped)` : "";
  const caught = caught_agent_count > 0 ? `, ${formatCount(caught_agent_count)} caught` : "";
  const unborn = unborn_count > 0 ? `, ${formatCount(unborn_count)} yet to appear` : "";
  return `tick ${tick}: ${formatCount(agent_count)} agents${trapped}, ${formatCount(removal_count)} evacuated${caught}${unborn}`;
}

/** Roads are sampled with the density. `previous` is reused while it is the last sample. */
async function fetchTraffic(run: ViewedRun, counts: Counts, previous: Traffic | null): Promise<Traffic | null> {
  if (run.roads.length === 0 || counts.agent_count + counts.unborn_count === 0) return null;
  const tick = counts.tick - (counts.tick % run.catalog.density_grid.interval_ticks);
  return previous?.tick === tick ? previous : new Traffic(tick, await run.client.fetchBytes(`/ticks/${tick}/roads.bin`), run.roads);
}

/** Past the end of the run the frame has the last state, since an empty plan would look like a complete evacuation. */
export async function loadFrame(run: ViewedRun, request: FrameRequest, floor: Floor, track: AgentTrack | null, previousTraffic: Traffic | null): Promise<Frame> {
  const { client, catalog, state: { committed_tick_count: tickCount, end_reason: endReason } } = run;
  if (tickCount === 0) return makeEmptyFrame(floor);
  const { box, hasDensity, hasRegions } = request;
  const isPastEnd = request.tick >= tickCount;
  const lastTick = Math.min(request.tick, tickCount - 1);
  const interval = hasDensity && !(isPastEnd && ["evacuated", "caught"].includes(endReason ?? "")) ? catalog.density_grid.interval_ticks : 1;
  const counts = await run.fetchCounts(lastTick - (lastTick % interval));
  const route = `/ticks/${counts.tick}`;
  const [entities, cells, traffic, layout] = await Promise.all([
    box && client.fetchBytes(`${route}/entities.bin?box=${box.join(",")}`),
    hasDensity && counts.agent_count > 0 ? client.fetchBytes(`${route}/measured-density.bin`) : null,
    fetchTraffic(run, counts, previousTraffic),
    hasRegions ? client.fetchJson<Layout>(`${route}/layout`) : null,
    track?.fetchState(counts.tick),
  ]);
  const content = new THREE.Group();
  const lines = [describeCounts(counts)];
  const carriers = entities && catalog.services.some(({ carrier_count }) => carrier_count > 0) ? listCarriers(entities, floor) : [];
  let floorLine = "";
  if (box && entities) {
    const points = buildAgents(entities, floor);
    const isWhole = box.every((value, axis) => (axis < 3 ? value <= catalog.bounds[axis] : value >= catalog.bounds[axis]));
    content.add(points);
    floorLine = `${formatCount(countPoints(points) - carriers.length)} on this floor and its stairs${isWhole ? "" : ", near the view"}`;
  }
  if (cells) {
    const [points, pedestrianCount] = buildDensity(cells, catalog.density_grid, floor, box);
    content.add(points);
    floorLine = `${formatCount(pedestrianCount)} pedestrians on or nearest to this floor`;
  }
  if (layout) {
    content.add(buildRegions(layout, catalog.bounds, floor.range, floor.elevation ?? 0));
    lines[0] += `, ${formatQuantity(layout.regions.length, "region")} on ${formatQuantity(new Set(layout.regions.map(({ owner }) => owner)).size, "node")}`;
  }
  if (floor.elevation !== null && floorLine !== "" && catalog.density_grid.layer_elevations_mm.length > 1) lines.push(floorLine);
  if (traffic) content.add(traffic.buildRoads(floor, box !== null));
  const [longestQueue] = traffic?.listLongestQueues() ?? [];
  if (traffic && longestQueue) lines.push(`${formatCount(traffic.queuedCount)} vehicles in queues, the longest on ${longestQueue.shape.id}`);
  content.add(buildTrains(run, counts, floor));
  lines.push(...summarizeServices(run, counts));
  for (const hazard of run.hazards) content.add(hazard.buildCells(floor, counts.tick));
  if (run.hazards.length > 0) lines.push(run.hazards.map((hazard) => hazard.describeState(counts.tick)).join(", "));
  if (run.hazardError !== null) lines.push(`hazards are not drawn: ${run.hazardError}`);
  if (track) content.add(track.buildMarker(counts.tick));
  const isCutOff = isPastEnd && !["evacuated", "caught", "trapped", "stalled"].includes(endReason ?? "");
  if (isCutOff) lines.push(`nothing is known of later ticks: this is the state at ${formatTime(counts.tick)}`);
  const closures = run.closures.filter(({ first_tick, end_tick }) => first_tick <= counts.tick && counts.tick < (end_tick ?? Infinity));
  return { floor, counts, closures, entities, carriers, traffic, content, captionLines: lines, isCutOff, hasFailed: false };
}
