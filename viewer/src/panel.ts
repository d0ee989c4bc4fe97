// One run on one canvas.

import * as THREE from "three";
import { type AgentTrack, SELECTION_COLOR } from "./agent_track";
import { Caption } from "./caption";
import { makeElement } from "./dom";
import { Floor } from "./floor";
import { buildFloorPlan, buildShapeStates } from "./floor_plan";
import { formatCount, formatTime } from "./format";
import { type Frame, type FrameRequest, loadFrame, makeEmptyFrame } from "./frame";
import { Labels, type Note } from "./labels";
import { Picker, type Target } from "./picking";
import { buildRibbons, makeRibbonMaterial, screenUniforms } from "./ribbons";
import type { Shape } from "./run_client";
import { listServiceNotes } from "./services";
import { listOutlines } from "./shapes";
import type { ViewedRun } from "./viewed_run";

/** A pointer that moves further while it is down drags the camera. */
const MAX_CLICK_DISTANCE_PX = 4;
const highlightMaterial = makeRibbonMaterial(SELECTION_COLOR, 3);
/** An outline is above the crowd, and a road below its vehicles and its closure. */
const HIGHLIGHT_ORDER = 3;
const ROAD_HIGHLIGHT_ORDER = 0.28;

export interface PanelListener {
  /** `target` is null for a click on nothing. */
  onClick(panel: Panel, target: Target | null): void;
  onGoTo(panel: Panel, shape: Shape): void;
}

export class Panel {
  readonly element = makeElement("div", "panel");
  readonly caption: Caption;
  /** What is on the screen. */
  frame: Frame;
  /** The selected agent, which the next frame marks. */
  track: AgentTrack | null = null;
  private readonly labels = new Labels();
  private readonly renderer = new THREE.WebGLRenderer({ antialias: true });
  private readonly scene = new THREE.Scene();
  /** Each is rebuilt when its key changes. */
  private readonly layers = new Map<string, { key: unknown; object: THREE.Object3D }>();
  private floor: Floor;

  constructor(readonly run: ViewedRun, private readonly getCamera: () => THREE.PerspectiveCamera, listener: PanelListener) {
    this.caption = new Caption(run, (shape) => listener.onGoTo(this, shape));
    this.element.append(this.renderer.domElement, this.labels.element, this.caption.element);
    this.renderer.setClearColor(0x10141a);
    this.floor = new Floor(run.catalog, null);
    this.frame = makeEmptyFrame(this.floor);
    let start: PointerEvent | null = null;
    this.element.onpointerdown = (event) => (start = event.isPrimary && event.button === 0 ? event : null);
    this.element.onpointerup = (event) => {
      if (start && Math.hypot(event.x - start.x, event.y - start.y) <= MAX_CLICK_DISTANCE_PX) listener.onClick(this, this.findTarget(event));
      start = null;
    };
  }

  loadFrame(request: FrameRequest): Promise<Frame> {
    return loadFrame(this.run, request, this.getFloor(request.floor), this.track, this.frame.traffic);
  }

  getFloor(elevation: number | null): Floor {
    if (this.floor.elevation !== elevation) this.floor = new Floor(this.run.catalog, elevation);
    return this.floor;
  }

  showFrame(frame: Frame): void {
    const { floor, counts, closures, carriers, traffic, content } = (this.frame = frame);
    const { shapes } = this.run.catalog;
    const zones = [...this.run.orderTicks].map(([shape, orderTick]) => ({ shape, orderTick, isOrdered: orderTick <= (counts?.tick ?? -1) }));
    const orderedZones = zones.filter(({ isOrdered }) => isOrdered).map(({ shape }) => shape);
    this.updateLayer("plan", floor, () => {
      this.labels.setFloor(shapes, floor);
      return buildFloorPlan(shapes, floor);
    });
    this.updateLayer("states", JSON.stringify([floor.elevation, closures, orderedZones.length]), () => {
      this.caption.showClosures(closures);
      return buildShapeStates(closures.map(({ shape }) => shapes[shape]), orderedZones, floor);
    });
    this.updateLayer("content", content, () => content);
    this.labels.setNotes([
      ...closures.map(({ shape, is_full }): Note => ({ subject: shapes[shape], text: `✕ ${shapes[shape].id} (${is_full ? "full" : "closed"})`, className: "closed" })),
      ...(counts ? listServiceNotes(this.run, counts, carriers) : []),
      ...(traffic?.listLongestQueues() ?? []).map(({ shape, length }): Note => ({ subject: shape, text: `${shape.id}: queue of ${formatCount(length)}`, className: "queue" })),
      ...zones.filter(({ isOrdered }) => counts && !isOrdered).map(({ shape, orderTick }): Note => ({ subject: shape, text: `${shape.id} (ordered out at ${formatTime(orderTick)})`, className: "status" })),
    ]);
    this.caption.showLines(frame.captionLines);
    this.element.classList.toggle("cut-off", frame.isCutOff);
  }

  highlightShape(shape: Shape | null): void {
    this.labels.selectedShape = shape;
    this.updateLayer("highlight", shape, () => buildRibbons(shape ? listOutlines(shape) : [], highlightMaterial, shape?.kind === "road" ? ROAD_HIGHLIGHT_ORDER : HIGHLIGHT_ORDER));
  }

  renderScene(hasNames: boolean): void {
    const camera = this.getCamera();
    const size = new THREE.Vector2(this.element.clientWidth, this.element.clientHeight);
    if (!this.renderer.getSize(new THREE.Vector2()).equals(size)) this.renderer.setDrawingBufferSize(size.x, size.y, devicePixelRatio);
    camera.aspect = size.x / size.y;
    camera.updateProjectionMatrix();
    screenUniforms.pixelsPerRadian.value = this.getPixelsPerRadian();
    screenUniforms.pixelRatio.value = devicePixelRatio;
    this.renderer.render(this.scene, camera);
    const { offsetLeft, offsetTop, offsetWidth, offsetHeight } = this.caption.element;
    this.labels.placeLabels(camera, size, new THREE.Box2(new THREE.Vector2(), new THREE.Vector2(offsetLeft + offsetWidth, offsetTop + offsetHeight)), hasNames);
  }

  private getPixelsPerRadian(): number {
    return (this.element.clientHeight * this.getCamera().projectionMatrix.elements[5]) / 2;
  }

  private findTarget({ clientX, clientY }: PointerEvent): Target | null {
    const { left, top, width, height } = this.element.getBoundingClientRect();
    const point = new THREE.Vector2(clientX - left, clientY - top);
    const target = this.labels.findTarget(point);
    if (target) return target;
    const raycaster = new THREE.Raycaster();
    raycaster.setFromCamera({ x: (2 * point.x) / width - 1, y: 1 - (2 * point.y) / height }, this.getCamera());
    return new Picker(raycaster.ray, this.getPixelsPerRadian(), this.frame.floor).findTarget(this.run.catalog.shapes, this.frame.entities);
  }

  private updateLayer(name: string, key: unknown, buildObject: () => THREE.Object3D): void {
    const previous = this.layers.get(name);
    if (previous?.key === key) return;
    if (previous) this.scene.remove(previous.object);
    previous?.object.traverse((object) => (object as Partial<THREE.Mesh>).geometry?.dispose());
    const object = buildObject();
    this.layers.set(name, { key, object });
    this.scene.add(object);
  }
}
