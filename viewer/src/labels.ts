// The names of exits, doors, connectors and closed roads, as text over a canvas.

import * as THREE from "three";
import type { Floor } from "./floor";
import { CLOSED_COLOR, OUTLINE_COLORS, measureParts } from "./floor_plan";
import type { Shape } from "./run_client";

/** In descending order of priority, after whatever is closed. */
const LABELLED_KINDS: Shape["kind"][] = ["exit", "connector", "door"];
const MAX_LABEL_COUNT = 40;
/** An open shape of a kind with more shapes than this needs MIN_APPARENT_RADIUS, a fraction of its distance from the camera. */
const MAX_RARE_KIND_COUNT = 20;
const MIN_APPARENT_RADIUS = 0.012;
/** These bound the size of a label in the style sheet of index.html. */
const CHARACTER_WIDTH_PX = 7;
const LABEL_HEIGHT_PX = 17;

export class Labels {
  readonly element = Object.assign(document.createElement("div"), { className: "labels" });
  /** The target of "Go to", whose label has the highest priority. */
  target: Shape | null = null;
  private labels: { shape: Shape; partIndex: number; text: string; color: number; isClosed: boolean; minRadius: number; sphere: THREE.Sphere }[] = [];

  /** `closedShapes` maps to the word for their state. */
  selectShapes(shapes: Shape[], closedShapes: Map<Shape, string>, floor: Floor): void {
    const makeLabels = (candidates: Shape[], isClosed: boolean): typeof this.labels =>
      candidates
        .filter((shape) => floor.hasShape(shape))
        .flatMap((shape, _, { length }) => measureParts(shape).map((sphere, partIndex) => ({
          shape,
          partIndex,
          text: isClosed ? `✕ ${shape.id} (${closedShapes.get(shape)})` : shape.id,
          color: isClosed ? CLOSED_COLOR : OUTLINE_COLORS[shape.kind],
          isClosed,
          minRadius: isClosed || length <= MAX_RARE_KIND_COUNT ? 0 : MIN_APPARENT_RADIUS,
          sphere,
        })));
    const openLabels = LABELLED_KINDS.flatMap((kind) => makeLabels(shapes.filter((shape) => shape.kind === kind && !closedShapes.has(shape)), false));
    // The parts of one shape must not use up MAX_LABEL_COUNT.
    this.labels = [...makeLabels([...closedShapes.keys()], true), ...openLabels].sort((a, b) => a.partIndex - b.partIndex);
  }

  /** Omits a label that would cover one of a higher priority. */
  placeLabels(camera: THREE.Camera, width: number, height: number): void {
    const boxes: THREE.Box2[] = [];
    const elements: HTMLElement[] = [];
    const point = new THREE.Vector3();
    const isTarget = ({ shape }: { shape: Shape }): boolean => shape.id === this.target?.id && shape.kind === this.target.kind;
    for (const label of [...this.labels.filter(isTarget), ...this.labels.filter((other) => !isTarget(other))]) {
      const { text, color, isClosed, minRadius, sphere } = label;
      if (!isTarget(label) && sphere.radius < minRadius * sphere.center.distanceTo(camera.position)) continue;
      point.copy(sphere.center).project(camera);
      if (Math.max(Math.abs(point.x), Math.abs(point.y), Math.abs(point.z)) > 1) continue;
      const size = new THREE.Vector2(CHARACTER_WIDTH_PX * (text.length + 1), LABEL_HEIGHT_PX);
      const x = THREE.Math.clamp(((1 + point.x) * width) / 2, size.x / 2, width - size.x / 2);
      const box = [-1, 1]
        .map((side) => new THREE.Box2().setFromCenterAndSize(new THREE.Vector2(x, ((1 - point.y) * height) / 2 + side * size.y), size))
        .find((candidate) => !boxes.some((other) => other.intersectsBox(candidate)));
      if (!box) continue;
      const element = Object.assign(document.createElement("span"), { textContent: text, className: isClosed ? "closed" : "" });
      Object.assign(element.style, { left: `${x}px`, top: `${box.min.y}px`, [isClosed ? "background" : "color"]: new THREE.Color(color).getStyle() });
      elements.push(element);
      if (boxes.push(box) === MAX_LABEL_COUNT) break;
    }
    this.element.replaceChildren(...elements);
  }
}
