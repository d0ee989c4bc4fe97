// The names of shapes, as text over a canvas, each with a leader line to its shape.

import * as THREE from "three";
import { makeElement } from "./dom";
import type { DrawnCarrier } from "./entities";
import type { Floor } from "./floor";
import { CLOSED_COLOR, METRES_PER_MILLIMETRE, OUTLINE_COLORS, SERVICE_COLOR, measureShapes } from "./floor_plan";
import type { Target } from "./picking";
import type { Shape } from "./run_client";

/** In descending order of priority, after the selection and the notes. */
const LABELLED_KINDS: Shape["kind"][] = ["exit", "lift", "connector", "door", "evacuation_zone", "zone", "measured_line", "measured_area"];
const MAX_LABEL_COUNT = 40;
/** An open shape of a kind with more shapes than this needs MIN_APPARENT_RADIUS, a fraction of its distance from the camera. */
const MAX_RARE_KIND_COUNT = 20;
const MIN_APPARENT_RADIUS = 0.012;
/** These bound the size of a label in the style sheet of index.html. */
const CHARACTER_WIDTH_PX = 7;
const LABEL_HEIGHT_PX = 17;
/** The distances of a label from its anchor, in lines, in order of preference. */
const LINE_OFFSETS = [-1.2, 1.2, -2.3, 2.3];
const SVG_NAMESPACE = "http://www.w3.org/2000/svg";
const NOTE_COLORS = { closed: CLOSED_COLOR, queue: 0xf2a6c4, service: SERVICE_COLOR.getHex(), status: OUTLINE_COLORS.evacuation_zone };

type Subject = Shape | DrawnCarrier;

/** The state of a shape, bus or cabin at one tick. It replaces a shape's plain label. */
export interface Note {
  subject: Subject;
  text: string;
  className: keyof typeof NOTE_COLORS;
}

interface Label {
  subject: Subject;
  color: number;
  text: string;
  className: string;
  minRadius: number;
  sphere: THREE.Sphere;
}

/** The centre of a road's bounding box need not be on the road, nor that of a shuttle's at a stop. */
function measureAnchor(shape: Shape): THREE.Sphere {
  const sphere = measureShapes([shape.kind === "shuttle" ? { ...shape, rings: shape.rings.slice(0, 1) } : shape]).getBoundingSphere(new THREE.Sphere());
  if (shape.kind !== "road") return sphere;
  const line = shape.rings[shape.rings.length >> 1];
  const start = 3 * ((line.length / 3 - 1) >> 1);
  sphere.center.fromArray(line, start).lerp(new THREE.Vector3().fromArray(line, start + 3), 0.5).multiplyScalar(METRES_PER_MILLIMETRE);
  return sphere;
}

function makePlainLabel(shape: Shape, minRadius = 0): Label {
  return { subject: shape, color: OUTLINE_COLORS[shape.kind], text: shape.id, className: "", minRadius, sphere: measureAnchor(shape) };
}

function makeNoteLabel({ subject, text, className }: Note): Label {
  const sphere = "rings" in subject ? measureAnchor(subject) : new THREE.Sphere(new THREE.Vector3().fromArray(subject.position).multiplyScalar(METRES_PER_MILLIMETRE), 0);
  return { subject, color: NOTE_COLORS[className], text, className, minRadius: 0, sphere };
}

function makeLeader(anchor: THREE.Vector2, box: THREE.Box2, color: string): SVGElement {
  const end = box.clampPoint(anchor, new THREE.Vector2());
  const line = document.createElementNS(SVG_NAMESPACE, "line");
  for (const [name, value] of Object.entries({ x1: anchor.x, y1: anchor.y, x2: end.x, y2: end.y, stroke: color })) line.setAttribute(name, String(value));
  return line;
}

export class Labels {
  readonly element = makeElement("div", "labels");
  /** Its label has the highest priority, and is shown without `hasNames` too. */
  selectedShape: Shape | null = null;
  private floor: Floor | null = null;
  private plainLabels: Label[] = [];
  private notes: Label[] = [];
  private placedLabels: { subject: Subject; box: THREE.Box2 }[] = [];

  setFloor(shapes: Shape[], floor: Floor): void {
    this.floor = floor;
    const landingIds = new Set(shapes.filter(({ kind }) => kind === "lift").map(({ id }) => `${id}/landing`));
    this.plainLabels = LABELLED_KINDS.flatMap((kind) =>
      shapes
        .filter((shape) => shape.kind === kind && !landingIds.has(shape.id) && floor.hasShape(shape))
        .map((shape, _, { length }) => makePlainLabel(shape, length <= MAX_RARE_KIND_COUNT ? 0 : MIN_APPARENT_RADIUS)),
    );
  }

  /** In descending order of priority; a shape shows only its first. */
  setNotes(notes: Note[]): void {
    this.notes = notes.filter(({ subject }) => !("rings" in subject) || this.floor?.hasShape(subject)).map(makeNoteLabel);
  }

  /** `point` is in pixels from the top left corner. */
  findTarget(point: THREE.Vector2): Target | null {
    const subject = this.placedLabels.find(({ box }) => box.containsPoint(point))?.subject;
    if (!subject) return null;
    return "rings" in subject ? { shape: subject } : { agentId: subject.id, position: subject.position };
  }

  /** Omits a label that would cover one of a higher priority, or `reservedBox`. Without `hasNames`, only closures and the selection remain. */
  placeLabels(camera: THREE.Camera, size: THREE.Vector2, reservedBox: THREE.Box2, hasNames: boolean): void {
    const leaders = document.createElementNS(SVG_NAMESPACE, "svg");
    const elements: HTMLElement[] = [];
    const point = new THREE.Vector3();
    const seenSubjects = new Set<Subject>();
    this.placedLabels = [];
    for (const { subject, color: colorValue, text, className, minRadius, sphere } of this.listCandidates(hasNames)) {
      if (sphere.radius < minRadius * sphere.center.distanceTo(camera.position) || seenSubjects.has(subject)) continue;
      seenSubjects.add(subject);
      point.copy(sphere.center).project(camera);
      if (Math.max(Math.abs(point.x), Math.abs(point.y), Math.abs(point.z)) > 1) continue;
      const anchor = new THREE.Vector2(1 + point.x, 1 - point.y).multiply(size).divideScalar(2);
      const labelSize = new THREE.Vector2(Math.min(CHARACTER_WIDTH_PX * (text.length + 1), size.x), LABEL_HEIGHT_PX);
      const x = THREE.Math.clamp(anchor.x, labelSize.x / 2, size.x - labelSize.x / 2);
      const boxes = LINE_OFFSETS.map((offset) => new THREE.Box2().setFromCenterAndSize(new THREE.Vector2(x, anchor.y + offset * LABEL_HEIGHT_PX), labelSize));
      const box = boxes.find((candidate) => !candidate.intersectsBox(reservedBox) && !this.placedLabels.some((other) => other.box.intersectsBox(candidate)));
      if (!box) continue;
      const color = new THREE.Color(colorValue).getStyle();
      const element = makeElement("span", className, text);
      element.classList.toggle("selected", subject === this.selectedShape);
      Object.assign(element.style, { left: `${x}px`, top: `${box.min.y}px` });
      element.style.setProperty("--color", color);
      elements.push(element);
      leaders.append(makeLeader(anchor, box, color));
      if (this.placedLabels.push({ subject, box }) === MAX_LABEL_COUNT) break;
    }
    this.element.replaceChildren(leaders, ...elements);
  }

  private *listCandidates(hasNames: boolean): Generator<Label> {
    const selected = this.selectedShape;
    if (selected && this.floor?.hasShape(selected)) yield this.notes.find(({ subject }) => subject === selected) ?? makePlainLabel(selected);
    yield* this.notes.filter(({ className }) => hasNames || className === "closed");
    if (hasNames) yield* this.plainLabels;
  }
}
