// The controls, and the loop that loads one tick at a time for all panels.

import * as THREE from "three";
import { MapCamera } from "./camera";
import { AGENT_CLASSES, DENSITY_CLASSES } from "./crowd";
import { listElevations } from "./floor";
import { CLOSED_COLOR, METRES_PER_MILLIMETRE, OUTLINE_COLORS, measureShapes } from "./floor_plan";
import { type FrameRequest, Panel, TICKS_PER_SECOND } from "./panel";
import { type Origin, Placement, measureLevels } from "./placement";
import { type Catalog, RunClient, type Shape } from "./run_client";

/** A larger scenario shows density until the camera is within MAX_AGENT_DISTANCE metres. */
const MAX_WHOLE_AGENT_COUNT = 100_000;
const MAX_AGENT_DISTANCE = 300;
const LOCATION_KINDS = ["exit", "connector", "door", "zone", "road"];
const DEFAULT_TILT_DEGREES = 33;
const KEY_COLORS = {
  exit: OUTLINE_COLORS.exit,
  door: OUTLINE_COLORS.door,
  "stairs, escalator or ramp": OUTLINE_COLORS.connector,
  zone: OUTLINE_COLORS.zone,
  road: OUTLINE_COLORS.road,
  "closed or full": CLOSED_COLOR,
};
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

function showLegend(id: string, entries: { color: THREE.Color; label: string }[]): void {
  const elements = entries.map(({ color, label }) => {
    const element = Object.assign(document.createElement("span"), { textContent: label });
    element.style.borderColor = color.getStyle();
    return element;
  });
  getElement(id).replaceChildren(...elements);
}

interface ListedRun {
  id: string;
  label: string;
  changes: string;
  origin: Origin | null;
}

async function openPanels(runs: ListedRun[]): Promise<Panel[]> {
  const clients = runs.map(({ id }) => new RunClient(`/runs/${id}`));
  const catalogs = await Promise.all(clients.map((client) => client.fetchJson<Catalog>("/catalog")));
  const panels = runs.map(({ label, changes, origin }, index) => {
    const placement = new Placement(catalogs[index], origin, catalogs[0]);
    const note = placement.isCentered ? `\ncentred on ${runs[0].label}, with which it has no area in common` : "";
    return new Panel(clients[index], catalogs[index], placement, (changes === "" ? label : `${label} (${changes})`) + note);
  });
  await Promise.all(panels.map((panel) => panel.updateRunState()));
  return panels;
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
    const { bounds } = panels[0].catalog;
    const getSetting = (name: string, defaultValue: number): number => Number(settings.get(name) ?? defaultValue) || 0;
    const extents = panels.map(({ catalog, placement }) => placement.convertExtentToShared(measureLevels(catalog)));
    const { min: { x: x0, y: y0 }, max: { x: x1, y: y1 } } = extents.reduce((union, extent) => union.union(extent));
    const target = new THREE.Vector3(getSetting("x", (x0 + x1) / 2), getSetting("y", (y0 + y1) / 2), getSetting("z", THREE.Math.clamp(0, bounds[2], bounds[5]) * METRES_PER_MILLIMETRE));
    getElement("panels").append(...panels.map(({ element }) => element));
    const aspect = panels[0].element.clientWidth / panels[0].element.clientHeight;
    const orientation = { bearing: getSetting("bearing", 0), tilt: getSetting("tilt", DEFAULT_TILT_DEGREES) };
    this.view = new MapCamera(getElement("panels"), target, getSetting("distance", 1.8 * Math.max((x1 - x0) / aspect, y1 - y0)), orientation);
    showLegend("key", Object.entries(KEY_COLORS).map(([label, color]) => ({ label, color: new THREE.Color(color) })));
    const levels = panels.flatMap(({ catalog }) => catalog.levels);
    for (const elevation of [...new Set(panels.flatMap(({ catalog }) => catalog.density_grid.layer_elevations_mm))].sort((a, b) => b - a)) {
      const ids = [...new Set(levels.filter((level) => level.elevation_mm === elevation).map(({ id }) => id))];
      const label = `${elevation / 1000} m: ${ids.slice(0, 2).join(", ")}${ids.length > 2 ? ", …" : ""}`;
      this.floorPicker.add(new Option(label, String(elevation), false, settings.get("floor") === String(elevation)));
    }
    this.view.camera.aspect = aspect;
    this.view.camera.updateProjectionMatrix();
    this.fillLocationPicker();
    this.regionToggle.checked = settings.has("regions");
    this.tick = Math.max(0, getSetting("tick", 0));

    this.slider.oninput = () => (this.tick = this.slider.valueAsNumber);
    this.floorPicker.onchange = () => this.view.moveToElevation(Number(this.floorPicker.value) * METRES_PER_MILLIMETRE);
    getElement("play").onclick = () => this.setPlaying(!this.isPlaying);
    this.view.controls.addEventListener("change", () => (this.needsRender = true));
    new ResizeObserver(() => (this.needsRender = true)).observe(getElement("panels"));
    const addressTimer = setInterval(() => this.writeAddress(), POLL_INTERVAL_MS);
    // Browsers limit the rate of history.replaceState, so playback and dragging leave the address to the timer.
    for (const type of ["change", "click"]) addEventListener(type, () => this.writeAddress());
    // history.replaceState does not fire this event.
    addEventListener("hashchange", ({ newURL }) => {
      clearInterval(addressTimer);
      history.replaceState(null, "", newURL);
      location.reload();
    });
  }

  /** Keeps the last frame on the screen until every panel has the next one, so ticks are never mixed. */
  async runLoadLoop(): Promise<never> {
    let shownRequest = "";
    for (;;) {
      try {
        const request = this.makeRequest();
        const key = JSON.stringify([request, this.panels.map(({ runState }) => [Math.min(request.tick + 1, runState.committed_tick_count), runState.end_reason])]);
        if (key !== shownRequest) await this.showTick(request);
        shownRequest = key;
        await new Promise(requestAnimationFrame);
      } catch (error) {
        showError(error);
        await waitFor(POLL_INTERVAL_MS);
      }
    }
  }

  async runPollLoop(): Promise<never> {
    for (;;) {
      await waitFor(POLL_INTERVAL_MS);
      await Promise.all(this.panels.map((panel) => panel.updateRunState()));
    }
  }

  async runRenderLoop(): Promise<never> {
    for (let previousTime = performance.now(); ; ) {
      const time = await new Promise(requestAnimationFrame);
      const lastTick = Math.max(1, ...this.panels.map(({ runState }) => runState.committed_tick_count)) - 1;
      if (this.isPlaying) {
        const lastLiveTick = Math.min(...this.panels.map(({ runState }) => (runState.state === "live" ? runState.committed_tick_count - 1 : Infinity)));
        const elapsedTicks = ((time - previousTime) / 1000) * TICKS_PER_SECOND * Number(getElement("speed").value);
        this.tick = Math.max(this.tick, Math.min(this.tick + elapsedTicks, lastLiveTick));
      }
      if (this.tick >= lastTick && this.panels.every(({ runState }) => runState.state === "finished")) this.setPlaying(false);
      this.tick = Math.min(this.tick, lastTick);
      this.slider.max = String(lastTick);
      this.slider.valueAsNumber = Math.floor(this.tick);
      if (this.needsRender) for (const panel of this.panels) panel.renderScene(this.view.camera);
      this.needsRender = false;
      previousTime = time;
    }
  }

  private fillLocationPicker(): void {
    const picker = getElement<HTMLSelectElement>("location");
    const locations = new Map<string, [Shape, Placement]>();
    for (const kind of LOCATION_KINDS) {
      for (const { catalog, closures, placement } of this.panels) {
        for (const shape of kind === "road" ? closures.map((closure) => catalog.shapes[closure.shape]) : catalog.shapes) {
          const label = `${shape.id} (${kind})`;
          if (shape.kind === kind && !locations.has(label)) locations.set(label, [shape, placement]);
        }
      }
    }
    for (const label of locations.keys()) picker.add(new Option(label, label));
    picker.onchange = () => {
      const location = locations.get(picker.value);
      if (location) this.moveToShape(...location);
      picker.selectedIndex = 0;
    };
  }

  private moveToShape(shape: Shape, placement: Placement): void {
    const elevations = listElevations(shape).map(String);
    if (!elevations.includes(this.floorPicker.value)) this.floorPicker.value = elevations[0];
    for (const { labels } of this.panels) labels.target = shape;
    this.needsRender = true;
    const { center, radius } = placement.convertExtentToShared(measureShapes([shape])).getBoundingSphere(new THREE.Sphere());
    this.view.moveToTarget(center, Math.max(MIN_LOCATION_DISTANCE, 4 * radius));
  }

  private setPlaying(isPlaying: boolean): void {
    this.isPlaying = isPlaying;
    getElement("play").textContent = isPlaying ? "Pause" : "Play";
  }

  private makeRequest(): FrameRequest {
    const catalogs = this.panels.map(({ catalog }) => catalog);
    const isSmall = catalogs.every(({ cohorts }) => cohorts.reduce((sum, { count }) => sum + count, 0) <= MAX_WHOLE_AGENT_COUNT);
    const bounds = this.panels.map(({ catalog, placement }) => placement.convertBoxToShared(catalog.bounds)).reduce((union, box) => union.map((value, axis) => (axis < 3 ? Math.min : Math.max)(value, box[axis])) as typeof box);
    const isNear = this.view.getDistance() < MAX_AGENT_DISTANCE;
    const { box, coversView } = isSmall ? { box: bounds, coversView: true } : isNear ? this.view.getAgentBox(bounds) : { box: null, coversView: false };
    // Each density interval divides the longer ones.
    const interval = coversView ? 1 : Math.max(...catalogs.map(({ density_grid: grid }) => grid.interval_ticks));
    return {
      tick: Math.floor(this.tick / interval) * interval,
      box,
      hasDensity: !coversView,
      floor: this.floorPicker.value === "" ? null : Number(this.floorPicker.value),
      hasRegions: this.regionToggle.checked,
    };
  }

  private async showTick(request: FrameRequest): Promise<void> {
    const tick = Math.min(...(await Promise.all(this.panels.map((panel) => panel.findStoredTick(request.tick)))));
    const frames = await Promise.all(this.panels.map((panel) => panel.loadFrame({ ...request, tick })));
    this.panels.forEach((panel, index) => {
      panel.showFrame(frames[index]);
      panel.renderScene(this.view.camera);
    });
    getElement("clock").textContent = `${(tick / TICKS_PER_SECOND).toFixed(1)} s (tick ${tick})`;
    getElement("message").textContent = "";
    showLegend("legend", [...(request.box ? AGENT_CLASSES : []), ...(request.hasDensity ? DENSITY_CLASSES : [])]);
  }

  private writeAddress(): void {
    const { x, y, z } = this.view.controls.target;
    const values = { tick: Math.floor(this.tick), x, y, z, distance: this.view.getDistance(), ...this.view.getOrientation() };
    const settings = new URLSearchParams(Object.entries(values).map(([name, value]) => [name, String(Number(value.toFixed(2)))]));
    if (this.floorPicker.value !== "") settings.set("floor", this.floorPicker.value);
    if (this.regionToggle.checked) settings.set("regions", "1");
    if (location.hash !== `#${settings}`) history.replaceState(null, "", `#${settings}`);
  }
}

async function startViewer(): Promise<void> {
  const runs = await new RunClient("/runs").fetchJson<ListedRun[]>("");
  const viewer = new Viewer(await openPanels(runs), new URLSearchParams(location.hash.slice(1)));
  await Promise.all([viewer.runRenderLoop(), viewer.runLoadLoop(), viewer.runPollLoop()]);
}

startViewer().catch(showError);
