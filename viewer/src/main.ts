// The controls, and the loop that loads one tick at a time for all panels.

import * as THREE from "three";
import { MapCamera } from "./camera";
import { AGENT_CLASSES, DENSITY_CLASSES } from "./crowd";
import { METRES_PER_MILLIMETRE, measureShapes } from "./floor_plan";
import { type FrameRequest, Panel } from "./panel";
import { type Catalog, RunClient, type Shape } from "./run_client";

const TICKS_PER_SECOND = 10;
/** A larger scenario shows density until the camera is within MAX_AGENT_DISTANCE metres. */
const MAX_WHOLE_AGENT_COUNT = 100_000;
const MAX_AGENT_DISTANCE = 300;
const LOCATION_KINDS = ["exit", "door", "zone"];
const MIN_LOCATION_DISTANCE = 60;
const POLL_INTERVAL_MS = 1000;

function getElement<Type extends HTMLElement = HTMLInputElement>(id: string): Type {
  return document.getElementById(id) as Type;
}

function showError(error: unknown): void {
  getElement("message").textContent = error instanceof Error ? error.message : String(error);
}

function waitFor(durationMs: number): Promise<void> {
  return new Promise((resolve) => setTimeout(resolve, durationMs));
}

async function openPanel({ id, label }: { id: string; label: string }): Promise<Panel> {
  const client = new RunClient(`/runs/${id}`);
  const catalog = await client.fetchJson<Catalog>("/catalog");
  const closures = (await client.fetchJson<{ added_closures: string[] }>("/definition")).added_closures;
  const panel = new Panel(client, catalog, closures.length > 0 ? `${label} (closed: ${closures.join(", ")})` : label);
  await panel.updateProgress();
  return panel;
}

class Viewer {
  private readonly slider = getElement("slider");
  private readonly floorPicker = getElement<HTMLSelectElement>("floor");
  private readonly regionToggle = getElement("regions");
  private readonly view: MapCamera;
  /** Fractional during playback. */
  private tick: number;
  private isPlaying = false;
  private needsRender = true;

  /** `settings` come from the address, to which writeAddress saves them. */
  constructor(private readonly panels: Panel[], settings: URLSearchParams) {
    const { bounds, levels, shapes, density_grid: grid } = panels[0].catalog;
    const getSetting = (name: string, defaultValue: number): number => Number(settings.get(name) ?? defaultValue) || 0;
    // Roads may reach much further than the levels.
    const { min: { x: x0, y: y0 }, max: { x: x1, y: y1 } } = measureShapes(shapes.filter(({ kind }) => kind === "level"));
    const target = new THREE.Vector3(getSetting("x", (x0 + x1) / 2), getSetting("y", (y0 + y1) / 2), getSetting("z", THREE.Math.clamp(0, bounds[2], bounds[5]) * METRES_PER_MILLIMETRE));
    getElement("panels").append(...panels.map(({ element }) => element));
    const aspect = panels[0].element.clientWidth / panels[0].element.clientHeight;
    this.view = new MapCamera(getElement("panels"), target, getSetting("distance", 1.6 * Math.max((x1 - x0) / aspect, y1 - y0)));
    for (const elevation of [...grid.layer_elevations_mm].reverse()) {
      const ids = levels.filter((level) => level.elevation_mm === elevation).map(({ id }) => id);
      const label = `${elevation / 1000} m: ${ids.slice(0, 2).join(", ")}${ids.length > 2 ? ", …" : ""}`;
      this.floorPicker.add(new Option(label, String(elevation), false, settings.get("floor") === String(elevation)));
    }
    this.fillLocationPicker(shapes);
    this.regionToggle.checked = settings.has("regions");
    this.tick = Math.max(0, getSetting("tick", 0));

    this.slider.oninput = () => (this.tick = this.slider.valueAsNumber);
    this.floorPicker.onchange = () => this.view.moveToElevation(Number(this.floorPicker.value) * METRES_PER_MILLIMETRE);
    getElement("play").onclick = () => this.setPlaying(!this.isPlaying);
    this.view.controls.addEventListener("change", () => (this.needsRender = true));
    window.onresize = () => (this.needsRender = true);
    setInterval(() => this.writeAddress(), POLL_INTERVAL_MS);
  }

  /** Keeps the last frame on the screen until every panel has the next one, so ticks are never mixed. */
  async runLoadLoop(): Promise<never> {
    let shownRequest = "";
    let pollTime = performance.now();
    for (;;) {
      try {
        if (performance.now() - pollTime > POLL_INTERVAL_MS) {
          await Promise.all(this.panels.map((panel) => panel.updateProgress()));
          pollTime = performance.now();
        }
        const request = this.makeRequest();
        const key = JSON.stringify([request, this.panels.map(({ progress }) => request.tick < progress.committed_tick_count)]);
        if (key !== shownRequest) await this.showTick(request);
        shownRequest = key;
        await new Promise(requestAnimationFrame);
      } catch (error) {
        showError(error);
        await waitFor(POLL_INTERVAL_MS);
      }
    }
  }

  async runRenderLoop(): Promise<never> {
    for (let previousTime = performance.now(); ; ) {
      const time = await new Promise(requestAnimationFrame);
      const lastTick = Math.max(1, ...this.panels.map(({ progress }) => progress.committed_tick_count)) - 1;
      if (this.isPlaying) this.tick += (Math.max(0, time - previousTime) / 1000) * TICKS_PER_SECOND * Number(getElement("speed").value);
      if (this.tick >= lastTick && this.panels.every(({ progress }) => progress.is_finished)) this.setPlaying(false);
      this.tick = Math.min(this.tick, lastTick);
      this.slider.max = String(lastTick);
      this.slider.valueAsNumber = Math.floor(this.tick);
      if (this.needsRender) for (const panel of this.panels) panel.renderScene(this.view.camera);
      this.needsRender = false;
      previousTime = time;
    }
  }

  private fillLocationPicker(shapes: Shape[]): void {
    const picker = getElement<HTMLSelectElement>("location");
    const locations = LOCATION_KINDS.flatMap((kind) => shapes.filter((shape) => shape.kind === kind));
    for (const { kind, id } of locations) picker.add(new Option(`${id} (${kind})`));
    picker.onchange = () => {
      if (picker.selectedIndex === 0) return;
      const { center, radius } = measureShapes([locations[picker.selectedIndex - 1]]).getBoundingSphere(new THREE.Sphere());
      this.view.moveToTarget(center, Math.max(MIN_LOCATION_DISTANCE, 4 * radius));
    };
  }

  private setPlaying(isPlaying: boolean): void {
    this.isPlaying = isPlaying;
    getElement("play").textContent = isPlaying ? "Pause" : "Play";
  }

  private makeRequest(): FrameRequest {
    const catalogs = this.panels.map(({ catalog }) => catalog);
    const isSmall = catalogs.every(({ cohorts }) => cohorts.reduce((sum, { count }) => sum + count, 0) <= MAX_WHOLE_AGENT_COUNT);
    const hasAgents = isSmall || this.view.getDistance() < MAX_AGENT_DISTANCE;
    // Each density interval divides the longer ones.
    const interval = hasAgents ? 1 : Math.max(...catalogs.map(({ density_grid: grid }) => grid.interval_ticks));
    const bounds = catalogs.map((catalog) => catalog.bounds).reduce((union, box) => union.map((value, axis) => (axis < 3 ? Math.min : Math.max)(value, box[axis])) as typeof box);
    const box = isSmall ? bounds : this.view.getVisibleBox(bounds);
    return {
      tick: Math.floor(this.tick / interval) * interval,
      box: hasAgents ? box : null,
      floor: this.floorPicker.value === "" ? null : Number(this.floorPicker.value),
      hasRegions: this.regionToggle.checked,
    };
  }

  private async showTick(request: FrameRequest): Promise<void> {
    const frames = await Promise.all(this.panels.map((panel) => panel.loadFrame(request)));
    this.panels.forEach((panel, index) => {
      panel.showFrame(frames[index]);
      panel.renderScene(this.view.camera);
    });
    getElement("clock").textContent = `${(request.tick / TICKS_PER_SECOND).toFixed(1)} s (tick ${request.tick})`;
    getElement("message").textContent = "";
    const legend = (request.box ? AGENT_CLASSES : DENSITY_CLASSES).map(({ color, label }) => {
      const entry = Object.assign(document.createElement("span"), { textContent: label });
      entry.style.borderColor = color.getStyle();
      return entry;
    });
    getElement("legend").replaceChildren(...legend);
  }

  private writeAddress(): void {
    const { x, y, z } = this.view.controls.target;
    const values = { tick: Math.floor(this.tick), x, y, z, distance: this.view.getDistance() };
    const settings = new URLSearchParams(Object.entries(values).map(([name, value]) => [name, value.toFixed(0)]));
    if (this.floorPicker.value !== "") settings.set("floor", this.floorPicker.value);
    if (this.regionToggle.checked) settings.set("regions", "1");
    if (location.hash !== `#${settings}`) history.replaceState(null, "", `#${settings}`);
  }
}

async function startViewer(): Promise<void> {
  const runs = await new RunClient("/runs").fetchJson<{ id: string; label: string }[]>("");
  const viewer = new Viewer(await Promise.all(runs.map(openPanel)), new URLSearchParams(location.hash.slice(1)));
  await Promise.all([viewer.runRenderLoop(), viewer.runLoadLoop()]);
}

startViewer().catch(showError);
