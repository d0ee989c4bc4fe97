// One run on one canvas.

import * as THREE from "three";
import { buildAgents, buildDensity, pointMaterial } from "./crowd";
import { type ElevationRange, buildFloorPlan } from "./floor_plan";
import { buildRegions } from "./regions";
import type { Box, Catalog, Layout, Progress, RunClient } from "./run_client";

export interface FrameRequest {
  tick: number;
  /** The agents to show, or null for the density of the whole world. */
  box: Box | null;
  /** The elevation of the only floor to show, or null for all. */
  floor: number | null;
  hasRegions: boolean;
}

/** Everything that a panel shows of one tick. */
export interface Frame {
  floor: number | null;
  content: THREE.Group;
  caption: string;
}

/** An agent belongs to the floor with the nearest elevation. */
function findElevationRange(elevations: number[], floor: number | null): ElevationRange {
  if (floor === null) return { min: -Infinity, max: Infinity };
  const below = Math.max(...elevations.filter((elevation) => elevation < floor));
  const above = Math.min(...elevations.filter((elevation) => elevation > floor));
  return { min: (below + floor) / 2, max: (floor + above) / 2 };
}

export class Panel {
  readonly element = document.createElement("div");
  progress: Progress = { committed_tick_count: 0, is_finished: false };
  private readonly caption = document.createElement("div");
  private readonly renderer = new THREE.WebGLRenderer({ antialias: true });
  private readonly scene = new THREE.Scene();
  private plan: { floor: number | null; object: THREE.Group } | null = null;
  private content: THREE.Group | null = null;

  constructor(private readonly client: RunClient, readonly catalog: Catalog, private readonly title: string) {
    this.element.className = "panel";
    this.caption.className = "caption";
    this.element.append(this.renderer.domElement, this.caption);
    this.renderer.setClearColor(0x10141a);
  }

  async updateProgress(): Promise<void> {
    if (!this.progress.is_finished) this.progress = await this.client.fetchJson<Progress>("");
  }

  /** Changes nothing on the screen, so that all panels can switch to a tick at once. */
  async loadFrame({ tick, box, floor, hasRegions }: FrameRequest): Promise<Frame> {
    const content = new THREE.Group();
    if (tick >= this.progress.committed_tick_count) {
      const state = this.progress.is_finished ? `ended at tick ${this.progress.committed_tick_count - 1}` : "not committed yet";
      return { floor, content, caption: state };
    }
    const [[summary], crowd, layout] = await Promise.all([
      this.client.fetchJson<{ agent_count: number }[]>(`/summaries?first=${tick}&count=1`),
      this.client.fetchBytes(`/ticks/${tick}/${box ? `entities.bin?box=${box.join(",")}` : "density.bin"}`),
      hasRegions ? this.client.fetchJson<Layout>(`/ticks/${tick}/layout`) : null,
    ]);
    const grid = this.catalog.density_grid;
    const range = findElevationRange(grid.layer_elevations_mm, floor);
    content.add(box ? buildAgents(crowd, range) : buildDensity(crowd, grid, range));
    let caption = `tick ${tick}: ${summary.agent_count.toLocaleString("en")} agents`;
    if (layout) {
      content.add(buildRegions(layout, this.catalog.bounds, range, floor ?? 0));
      caption += `, ${layout.regions.length} regions on ${new Set(layout.regions.map(({ owner }) => owner)).size} nodes`;
    }
    return { floor, content, caption };
  }

  showFrame({ floor, content, caption }: Frame): void {
    if (this.plan?.floor !== floor) {
      const object = buildFloorPlan(this.catalog.shapes, findElevationRange(this.catalog.density_grid.layer_elevations_mm, floor));
      this.replaceObject(this.plan?.object ?? null, object);
      this.plan = { floor, object };
    }
    this.replaceObject(this.content, content);
    this.content = content;
    this.caption.textContent = `${this.title}\n${caption}`;
  }

  renderScene(camera: THREE.PerspectiveCamera): void {
    const { clientWidth: width, clientHeight: height } = this.element;
    if (!this.renderer.getSize(new THREE.Vector2()).equals(new THREE.Vector2(width, height))) {
      this.renderer.setDrawingBufferSize(width, height, devicePixelRatio);
    }
    camera.aspect = width / height;
    camera.updateProjectionMatrix();
    pointMaterial.uniforms.pixelsPerRadian.value = (devicePixelRatio * height * camera.projectionMatrix.elements[5]) / 2;
    this.renderer.render(this.scene, camera);
  }

  private replaceObject(previous: THREE.Group | null, next: THREE.Group): void {
    if (previous) this.scene.remove(previous);
    previous?.traverse((object) => (object as Partial<THREE.Mesh>).geometry?.dispose());
    this.scene.add(next);
  }
}
