// Connects the controls to the panels, and loads one tick at a time for all of them.

import * as THREE from "three";
import { Address } from "./address";
import { MapCamera } from "./camera";
import { describeError, getElement, showError } from "./dom";
import { listElevations } from "./floor";
import { METRES_PER_MILLIMETRE, measureShapes } from "./floor_plan";
import { TICKS_PER_SECOND } from "./format";
import { type FrameRequest, makeEmptyFrame } from "./frame";
import { Inspector } from "./inspector";
import { showLegend, showShapeKey } from "./legend";
import { Panel } from "./panel";
import { fillFloorPicker, fillLocationPicker } from "./pickers";
import { Playback } from "./playback";
import type { AgentState, Shape } from "./run_client";
import { getShapeKey } from "./shapes";
import type { ViewedRun } from "./viewed_run";

/** A larger scenario shows density until the camera is within MAX_AGENT_DISTANCE metres. */
const MAX_WHOLE_AGENT_COUNT = 100_000;
const MAX_AGENT_DISTANCE = 300;
const DEFAULT_TILT_DEGREES = 33;
const MIN_LOCATION_DISTANCE = 60;
const POLL_INTERVAL_MS = 1000;

function waitFor(durationMs: number): Promise<void> {
  return new Promise((resolve) => setTimeout(resolve, durationMs));
}

function makeCamera({ run: { catalog: { bounds, shapes } }, element }: Panel, address: Address): MapCamera {
  // Roads may reach much further than the levels.
  const { min: { x: x0, y: y0 }, max: { x: x1, y: y1 } } = measureShapes(shapes.filter(({ kind }) => kind === "level"));
  const target = new THREE.Vector3(address.getNumber("x", (x0 + x1) / 2), address.getNumber("y", (y0 + y1) / 2), address.getNumber("z", THREE.Math.clamp(0, bounds[2], bounds[5]) * METRES_PER_MILLIMETRE));
  const aspect = element.clientWidth / element.clientHeight;
  const orientation = { bearing: address.getNumber("bearing", 0), tilt: address.getNumber("tilt", DEFAULT_TILT_DEGREES) };
  const view = new MapCamera(getElement("panels"), target, address.getNumber("distance", 1.8 * Math.max((x1 - x0) / aspect, y1 - y0)), orientation);
  view.camera.aspect = aspect;
  view.camera.updateProjectionMatrix();
  return view;
}

export class Viewer {
  private readonly floorPicker = getElement<HTMLSelectElement>("floor");
  private readonly regionToggle = getElement("regions");
  private readonly nameToggle = getElement("names");
  private readonly followToggle = getElement("follow");
  private readonly address = new Address();
  private readonly panels: Panel[];
  private readonly view: MapCamera;
  private readonly playback: Playback;
  private readonly inspector: Inspector;
  private needsRender = true;
  /** Identifies the frames on the screen; empty to load them again. */
  private shownKey = "";

  constructor(private readonly runs: ViewedRun[]) {
    const { address } = this;
    const goToShape = (panel: Panel, shape: Shape): void => this.goToShape(panel, shape);
    this.panels = runs.map((run) => new Panel(run, () => this.view.camera, { onClick: (panel, target) => this.inspector.selectTarget(panel, target), onGoTo: goToShape }));
    getElement("panels").append(...this.panels.map(({ element }) => element));
    showShapeKey(runs);
    this.view = makeCamera(this.panels[0], address);
    this.playback = new Playback(runs, Math.max(0, address.getNumber("tick", 0)), address.findText("speed"));
    this.inspector = new Inspector(this.panels, () => (this.needsRender = true));
    fillFloorPicker(this.floorPicker, this.panels, address.findText("floor"));
    fillLocationPicker(this.panels, goToShape);
    this.regionToggle.checked = address.findText("regions") !== null;
    this.nameToggle.checked = address.findText("names") !== "0";
    this.followToggle.checked = address.findText("follow") !== null;
    this.restoreSelection();
    this.showTitle();

    this.floorPicker.onchange = () => this.view.moveToElevation(Number(this.floorPicker.value) * METRES_PER_MILLIMETRE);
    this.nameToggle.onchange = () => (this.needsRender = true);
    getElement("agent").onchange = () => this.goToAgent();
    this.view.controls.addEventListener("change", () => (this.needsRender = true));
    new ResizeObserver(() => (this.needsRender = true)).observe(getElement("panels"));
  }

  /** Keeps the last frame on the screen until every panel has the next one, so ticks are never mixed. */
  async runLoadLoop(): Promise<never> {
    for (;;) {
      try {
        const request = this.makeRequest();
        const runKeys = this.runs.map(({ state, error, hazards, hazardError }) => [Math.min(request.tick + 1, state.committed_tick_count), state.end_reason, error, hazards.length, hazardError]);
        const key = JSON.stringify([request, runKeys, this.inspector.selectionCount, this.followToggle.checked]);
        if (key !== this.shownKey) {
          this.shownKey = key;
          await this.showTick(request);
        }
        await new Promise(requestAnimationFrame);
      } catch (error) {
        showError(error);
        this.shownKey = "";
        await waitFor(POLL_INTERVAL_MS);
      }
    }
  }

  /** Each run has its own, since one that is unreachable may take long to fail. */
  async runPollLoop(index: number): Promise<never> {
    for (const panel = this.panels[index]; ; ) {
      await waitFor(POLL_INTERVAL_MS);
      await panel.run.updateState();
      panel.caption.showState();
      this.showTitle();
      // A frame that failed is tried again.
      if (panel.run.error === null && panel.frame.hasFailed) this.shownKey = "";
    }
  }

  async runRenderLoop(): Promise<never> {
    for (let previousTime = performance.now(); ; ) {
      const time = await new Promise(requestAnimationFrame);
      this.playback.advanceTime(time - previousTime);
      if (this.needsRender) this.renderPanels();
      this.writeAddress();
      previousTime = time;
    }
  }

  private renderPanels(): void {
    for (const panel of this.panels) panel.renderScene(this.nameToggle.checked);
    this.needsRender = false;
  }

  private showTitle(): void {
    document.title = `${this.runs.map((run) => run.getName()).join(" and ")} – Throng`;
  }

  private restoreSelection(): void {
    const panel = this.panels[this.address.getNumber("panel", 0)] ?? this.panels[0];
    const shape = panel.run.findShape(this.address.findText("shape") ?? "");
    const agentId = this.address.findText("agent") ?? "";
    if (shape) this.inspector.selectTarget(panel, { shape });
    else if (/^\d+$/.test(agentId)) this.selectAgent(panel, Number(agentId));
  }

  /** The search starts in the middle of the view. */
  private selectAgent(panel: Panel, agentId: number): void {
    this.inspector.selectTarget(panel, { agentId, position: this.view.controls.target.toArray().map((value) => Math.round(value / METRES_PER_MILLIMETRE)) });
  }

  private goToAgent(): void {
    const input = getElement("agent");
    if (input.value === "" || !input.reportValidity()) return;
    this.followToggle.checked = true;
    this.selectAgent(this.panels[0], input.valueAsNumber);
    this.view.moveToTarget(this.view.controls.target.clone(), Math.min(this.view.getDistance(), MIN_LOCATION_DISTANCE));
    input.value = "";
  }

  private goToShape(panel: Panel, shape: Shape): void {
    const elevations = listElevations(shape).map(String);
    if (!elevations.includes(this.floorPicker.value)) this.floorPicker.value = elevations[0];
    this.inspector.selectTarget(panel, { shape });
    const { center, radius } = measureShapes([shape]).getBoundingSphere(new THREE.Sphere());
    this.view.moveToTarget(center, Math.max(MIN_LOCATION_DISTANCE, 4 * radius));
  }

  /** With `target`, for a camera that has moved there. */
  private makeRequest(target?: THREE.Vector3): FrameRequest {
    const catalogs = this.runs.map(({ catalog }) => catalog);
    const isSmall = catalogs.every(({ cohorts }) => cohorts.reduce((sum, { count }) => sum + count, 0) <= MAX_WHOLE_AGENT_COUNT);
    const bounds = catalogs.map((catalog) => catalog.bounds).reduce((union, box) => union.map((value, axis) => (axis < 3 ? Math.min : Math.max)(value, box[axis])) as typeof box);
    const isNear = this.view.getDistance() < MAX_AGENT_DISTANCE;
    const { box, coversView } = isSmall ? { box: bounds, coversView: true } : isNear ? this.view.getAgentBox(bounds, target) : { box: null, coversView: false };
    // Each density interval divides the longer ones.
    const interval = coversView ? 1 : Math.max(...catalogs.map(({ density_grid: grid }) => grid.interval_ticks));
    return {
      tick: Math.floor(this.playback.getTick() / interval) * interval,
      box,
      hasDensity: !coversView,
      floor: this.floorPicker.value === "" ? null : Number(this.floorPicker.value),
      hasRegions: this.regionToggle.checked,
    };
  }

  /** Finds the followed agent at `tick`, and selects its floor if another one is selected. */
  private async findFollowedAgent(tick: number, floor: number | null): Promise<AgentState | null> {
    const panel = this.inspector.getFollowedPanel();
    if (!panel?.track || panel.run.error !== null || panel.run.state.committed_tick_count === 0) return null;
    const agent = await panel.track.fetchState(Math.min(tick, panel.run.state.committed_tick_count - 1));
    if (agent && !panel.getFloor(floor).hasPosition(...agent.position)) {
      const getDistance = (elevation: number): number => Math.abs(elevation - agent.position[2]);
      this.floorPicker.value = String(panel.run.catalog.density_grid.layer_elevations_mm.reduce((a, b) => (getDistance(b) < getDistance(a) ? b : a)));
    }
    return agent;
  }

  /** A run that fails shows only its plan, so that the other stays usable. If all fail, their frames stay. */
  private async showTick(request: FrameRequest): Promise<void> {
    const { selectionCount } = this.inspector;
    const requireRun = (run: ViewedRun): Promise<void> => (run.error === null ? Promise.resolve() : Promise.reject(new Error(run.error)));
    const storedTicks = await Promise.all(this.runs.map((run) => requireRun(run).then(() => run.findStoredTick(request.tick)).catch(() => request.tick)));
    const tick = Math.min(...storedTicks);
    const agent = await this.findFollowedAgent(tick, request.floor);
    const target = agent ? new THREE.Vector3(...agent.position).multiplyScalar(METRES_PER_MILLIMETRE) : null;
    const { box, floor } = target ? this.makeRequest(target) : request;
    const results = await Promise.allSettled(this.panels.map((panel) => requireRun(panel.run).then(() => panel.loadFrame({ ...request, tick, box, floor }))));
    if (results.every((result) => result.status === "rejected")) throw results[0].reason;
    this.panels.forEach((panel, index) => {
      const result = results[index];
      panel.showFrame(result.status === "fulfilled" ? result.value : makeEmptyFrame(panel.getFloor(floor), `tick ${tick} is not available: ${describeError(result.reason)}`));
    });
    if (selectionCount === this.inspector.selectionCount) {
      if (target) this.view.moveToTarget(target, this.view.getDistance());
      this.inspector.showFacts();
    }
    getElement("clock").textContent = `${(tick / TICKS_PER_SECOND).toFixed(1)} s (tick ${tick})`;
    getElement("message").textContent = "";
    showLegend(this.runs, request);
    this.renderPanels();
  }

  private writeAddress(): void {
    const { x, y, z } = this.view.controls.target;
    const { panel, target } = this.inspector.selection ?? {};
    const speed = this.playback.speedPicker.value;
    this.address.writeSettings(
      {
        tick: this.playback.getTick(), x, y, z, distance: this.view.getDistance(), ...this.view.getOrientation(),
        floor: this.floorPicker.value || null,
        regions: this.regionToggle.checked,
        names: this.nameToggle.checked ? null : 0,
        speed: speed === "1" ? null : speed,
        shape: target && "shape" in target ? getShapeKey(target.shape) : null,
        agent: target && "agentId" in target ? target.agentId : null,
        follow: this.inspector.getFollowedPanel() !== null,
        panel: (panel && this.panels.indexOf(panel)) || null,
      },
      this.playback.isPlaying,
    );
  }
}
