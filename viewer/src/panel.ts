// One run on one canvas.

import * as THREE from "three";
import { buildAgents, buildDensity, countPoints, pointMaterial } from "./crowd";
import { Floor } from "./floor";
import { buildFloorPlan } from "./floor_plan";
import { Labels } from "./labels";
import type { Placement } from "./placement";
import { buildRegions } from "./regions";
import type { Box, Catalog, Closure, Counts, Layout, RunClient, RunState } from "./run_client";

export const TICKS_PER_SECOND = 10;
const MAX_LISTED_CLOSURE_COUNT = 5;
/** The order in which the caption lists the closures of one tick. */
const CLOSURE_KINDS = ["exit", "connector", "door", "road"];

export interface FrameRequest {
  tick: number;
  /** The agents to show, in the shared coordinates; null for none. */
  box: Box | null;
  /** Whether density shows the world outside `box`. Otherwise `box` covers the view. */
  hasDensity: boolean;
  /** The elevation of the only floor to show, or null for all. */
  floor: number | null;
  hasRegions: boolean;
}

/** Everything that a panel shows of one tick. */
export interface Frame {
  floor: Floor;
  closures: Closure[];
  content: THREE.Group;
  caption: string;
  /** Whether the requested tick is past an end at which the outcome was still open. */
  isCutOff: boolean;
}

function formatCount(count: number): string {
  return count.toLocaleString("en");
}

function formatQuantity(count: number, noun: string): string {
  return `${count} ${noun}${count === 1 ? "" : "s"}`;
}

function describeCounts({ tick, agent_count, trapped_count, removal_count, unborn_count }: Counts): string {
  const trapped = trapped_count > 0 ? ` (${formatCount(trapped_count)} trapped)` : "";
  const unborn = unborn_count > 0 ? `, ${formatCount(unborn_count)} yet to appear` : "";
  return `tick ${tick}: ${formatCount(agent_count)} agents${trapped}, ${formatCount(removal_count)} evacuated${unborn}`;
}

function makeElement(className: string): HTMLElement {
  return Object.assign(document.createElement("div"), { className });
}

export class Panel {
  readonly element = makeElement("panel");
  runState: RunState = { state: "live", end_reason: null, committed_tick_count: 0, description: "" };
  closures: Closure[] = [];
  private readonly stateLine = makeElement("state");
  private readonly frameLines = makeElement("frame");
  readonly labels = new Labels();
  private readonly renderer = new THREE.WebGLRenderer({ antialias: true });
  private readonly scene = new THREE.Scene();
  private floor: Floor;
  private plan: { key: string; object: THREE.Group } | null = null;
  private content: THREE.Group | null = null;

  constructor(private readonly client: RunClient, readonly catalog: Catalog, readonly placement: Placement, title: string) {
    const caption = makeElement("caption");
    caption.append(title, this.stateLine, this.frameLines);
    this.element.append(this.renderer.domElement, this.labels.element, caption);
    this.renderer.setClearColor(0x10141a);
    this.floor = new Floor(catalog, null);
  }

  async updateRunState(): Promise<void> {
    try {
      const runState = await this.client.fetchJson<RunState>("/state");
      // An exit may have become full.
      if (runState.description !== this.runState.description) this.closures = await this.client.fetchJson<Closure[]>("/closures");
      this.runState = runState;
      // The names of these end reasons mean nothing to a reader, and the rest of the description explains them.
      this.stateLine.textContent = this.runState.description.replace(/^(ticks|duration|unknown): /, "");
      this.stateLine.dataset.state = this.runState.end_reason ?? this.runState.state;
    } catch (error) {
      this.stateLine.textContent = `unreachable: ${(error as Error).message}`;
      this.stateLine.dataset.state = "unreachable";
    }
  }

  /** The last tick up to `tick` whose state is stored; `tick` itself past the end of the run. */
  async findStoredTick(tick: number): Promise<number> {
    return tick < this.runState.committed_tick_count ? (await this.fetchCounts(tick)).tick : tick;
  }

  /**
   * Changes nothing on the screen, so that all panels can switch to a tick at once. Past the end of the run it shows
   * the last state, since an empty plan would look like a complete evacuation.
   */
  async loadFrame(request: FrameRequest): Promise<Frame> {
    const { committed_tick_count: tickCount, end_reason: endReason } = this.runState;
    if (this.floor.elevation !== request.floor) this.floor = new Floor(this.catalog, request.floor);
    const isPastEnd = request.tick >= tickCount;
    const isCutOff = isPastEnd && !["evacuated", "trapped", "stalled"].includes(endReason ?? "");
    const frame: Frame = { floor: this.floor, closures: [], content: new THREE.Group(), caption: "", isCutOff };
    if (tickCount === 0) return frame;
    const lastTick = Math.min(request.tick, tickCount - 1);
    const interval = request.hasDensity && !(isPastEnd && endReason === "evacuated") ? this.catalog.density_grid.interval_ticks : 1;
    const counts = await this.fetchCounts(lastTick - (lastTick % interval));
    const closures = this.closures.filter(({ first_tick, end_tick }) => first_tick <= counts.tick && counts.tick < (end_tick ?? Infinity));
    // An exit may be both full and closed, and the later cause counts.
    frame.closures = [...new Map(closures.sort((a, b) => a.first_tick - b.first_tick).map((closure) => [closure.shape, closure])).values()];
    const getRank = ({ shape }: Closure): number => CLOSURE_KINDS.indexOf(this.catalog.shapes[shape].kind);
    // The latest come first, since those tell a fork from its parent.
    const closedIds = [...frame.closures].sort((a, b) => b.first_tick - a.first_tick || getRank(a) - getRank(b)).map(({ shape, is_full }) => this.catalog.shapes[shape].id + (is_full ? " (full)" : ""));
    const box = request.box && this.placement.convertBoxToLocal(request.box);
    const lines = [describeCounts(counts) + (await this.addContent(frame, { ...request, box }, counts))];
    if (closedIds.length > MAX_LISTED_CLOSURE_COUNT) closedIds.splice(MAX_LISTED_CLOSURE_COUNT, Infinity, `and ${closedIds.length - MAX_LISTED_CLOSURE_COUNT} more`);
    if (closedIds.length > 0) lines.push(`closed now: ${closedIds.join(", ")}`);
    if (isCutOff) lines.push(`nothing is known of later ticks: this is the state at ${counts.tick / TICKS_PER_SECOND} s`);
    return { ...frame, caption: lines.join("\n") };
  }

  showFrame({ floor, closures, content, caption, isCutOff }: Frame): void {
    const key = JSON.stringify([floor.elevation, closures]);
    if (this.plan?.key !== key) {
      const { shapes } = this.catalog;
      const closedShapes = new Map(closures.map(({ shape, is_full }) => [shapes[shape], is_full ? "full" : "closed"]));
      const object = buildFloorPlan(shapes, new Set(closedShapes.keys()), floor);
      this.replaceObject(this.plan?.object ?? null, object);
      this.plan = { key, object };
      this.labels.selectShapes(shapes, closedShapes, floor);
    }
    this.replaceObject(this.content, content);
    this.content = content;
    this.frameLines.textContent = caption;
    this.element.classList.toggle("cut-off", isCutOff);
  }

  renderScene(camera: THREE.PerspectiveCamera): void {
    const { clientWidth: width, clientHeight: height } = this.element;
    if (!this.renderer.getSize(new THREE.Vector2()).equals(new THREE.Vector2(width, height))) {
      this.renderer.setDrawingBufferSize(width, height, devicePixelRatio);
    }
    camera.aspect = width / height;
    camera.updateProjectionMatrix();
    pointMaterial.uniforms.pixelsPerRadian.value = (devicePixelRatio * height * camera.projectionMatrix.elements[5]) / 2;
    const localCamera = this.placement.convertCameraToLocal(camera);
    this.renderer.render(this.scene, localCamera);
    this.labels.placeLabels(localCamera, width, height);
  }

  private fetchCounts(tick: number): Promise<Counts> {
    return this.client.fetchJson<Counts>(`/ticks/${tick}/counts`);
  }

  /** Fills `content`, and returns what the caption says of it. `box` is in the run's coordinates. */
  private async addContent({ floor, content }: Frame, { box, hasDensity, hasRegions }: FrameRequest, counts: Counts): Promise<string> {
    const route = `/ticks/${counts.tick}`;
    const [entities, cells, layout] = await Promise.all([
      box && this.client.fetchBytes(`${route}/entities.bin?box=${box.join(",")}`),
      hasDensity && counts.agent_count > 0 ? this.client.fetchBytes(`${route}/measured-density.bin`) : null,
      hasRegions ? this.client.fetchJson<Layout>(`${route}/layout`) : null,
    ]);
    let floorText = "";
    if (box && entities) {
      const points = buildAgents(entities, floor);
      const isWhole = box.every((value, axis) => (axis < 3 ? value <= this.catalog.bounds[axis] : value >= this.catalog.bounds[axis]));
      content.add(points);
      floorText = `\n${formatCount(countPoints(points))} on this floor and its stairs${isWhole ? "" : ", near the view"}`;
    }
    if (cells) {
      const [points, pedestrianCount] = buildDensity(cells, this.catalog.density_grid, floor, box);
      content.add(points);
      floorText = `\n${formatCount(pedestrianCount)} pedestrians on or nearest to this floor`;
    }
    if (layout) content.add(buildRegions(layout, this.catalog.bounds, floor.range, floor.elevation ?? 0));
    const regionText = layout ? `, ${formatQuantity(layout.regions.length, "region")} on ${formatQuantity(new Set(layout.regions.map(({ owner }) => owner)).size, "node")}` : "";
    return regionText + (floor.elevation === null ? "" : floorText);
  }

  private replaceObject(previous: THREE.Group | null, next: THREE.Group): void {
    if (previous) this.scene.remove(previous);
    previous?.traverse((object) => (object as Partial<THREE.Mesh>).geometry?.dispose());
    this.scene.add(next);
  }
}
