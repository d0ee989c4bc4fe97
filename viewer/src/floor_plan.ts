// The static geometry of a scenario. Scene coordinates are metres, with z up.

import * as THREE from "three";
import type { Floor } from "./floor";
import type { Shape } from "./run_client";
import { isLine } from "./shapes";
import { fillRings } from "./trapezoids";

export const METRES_PER_MILLIMETRE = 0.001;

export const CLOSED_COLOR = 0xff2222;
export const SERVICE_COLOR = new THREE.Color(0x00f0c8);
export const OUTLINE_COLORS = { level: 0x8fa0b5, connector: 0xc9a86a, exit: 0x37e07a, zone: 0x8296e0, door: 0xc58aff, road: 0x4d5866, evacuation_zone: 0xe8833a, measured_area: 0x2fd4d4, measured_line: 0x2fd4d4, lift: SERVICE_COLOR.getHex(), shuttle: SERVICE_COLOR.getHex() };
const FILL_COLORS: Partial<Record<Shape["kind"], number>> = { level: 0x2c3644, connector: 0x6b5a38, exit: 0x1f9e52 };
const ZONE_OPACITY = 0.1;

type Point = number[];

export function makeGeometry(positions: ArrayLike<number>, colors?: ArrayLike<number>): THREE.BufferGeometry {
  const geometry = new THREE.BufferGeometry();
  geometry.setAttribute("position", new THREE.BufferAttribute(Float32Array.from(positions), 3));
  if (colors) geometry.setAttribute("color", new THREE.BufferAttribute(Float32Array.from(colors), 3));
  return geometry;
}

function addPoint(positions: number[], point: Point): void {
  for (const value of point) positions.push(value * METRES_PER_MILLIMETRE);
}

function splitPoints(values: number[]): Point[] {
  return Array.from({ length: values.length / 3 }, (_, index) => values.slice(3 * index, 3 * index + 3));
}

function addOutline(positions: number[], rings: Point[][], isOpen: boolean): void {
  for (const ring of rings) {
    for (let index = isOpen ? 1 : 0; index < ring.length; ++index) {
      addPoint(positions, ring[(index + ring.length - 1) % ring.length]);
      addPoint(positions, ring[index]);
    }
  }
}

/** In metres. */
export function measureShapes(shapes: Shape[]): THREE.Box3 {
  const box = new THREE.Box3();
  for (const ring of shapes.flatMap(({ rings }) => rings)) box.union(new THREE.Box3().setFromArray(ring));
  return box.applyMatrix4(new THREE.Matrix4().makeScale(METRES_PER_MILLIMETRE, METRES_PER_MILLIMETRE, METRES_PER_MILLIMETRE));
}

/** Floors are translucent, so that the crowd below them stays visible. */
function addShapes(plan: THREE.Group, shapes: Shape[], outlineColor: number, fillColor?: number, fillOpacity = 0.6): void {
  const triangles: number[] = [];
  const lines: number[] = [];
  for (const shape of shapes) {
    const rings = shape.rings.map(splitPoints);
    if (fillColor !== undefined && !isLine(shape)) fillRings(rings, (point) => addPoint(triangles, point));
    addOutline(lines, rings, isLine(shape));
  }
  const fill = { color: fillColor ?? 0, opacity: fillOpacity, transparent: true, depthWrite: false, side: THREE.DoubleSide };
  const outline = { color: outlineColor, opacity: 0.8, transparent: true, depthWrite: false };
  plan.add(new THREE.Mesh(makeGeometry(triangles), new THREE.MeshBasicMaterial(fill)));
  plan.add(new THREE.LineSegments(makeGeometry(lines), new THREE.LineBasicMaterial(outline)));
}

export function buildFloorPlan(shapes: Shape[], floor: Floor): THREE.Group {
  const plan = new THREE.Group();
  const shownShapes = shapes.filter((shape) => floor.hasShape(shape));
  for (const [kind, outlineColor] of Object.entries(OUTLINE_COLORS)) {
    const [fillColor, fillOpacity] = kind === "zone" ? [outlineColor, ZONE_OPACITY] : [FILL_COLORS[kind as Shape["kind"]]];
    addShapes(plan, shownShapes.filter((shape) => shape.kind === kind), outlineColor, fillColor, fillOpacity);
  }
  return plan;
}

/** What changes with time. It is separate from the plan, which is large for a city. */
export function buildShapeStates(closedShapes: Shape[], orderedZones: Shape[], floor: Floor): THREE.Group {
  const states = new THREE.Group();
  addShapes(states, orderedZones.filter((shape) => floor.hasShape(shape)), OUTLINE_COLORS.evacuation_zone, OUTLINE_COLORS.evacuation_zone, ZONE_OPACITY);
  addShapes(states, closedShapes.filter((shape) => floor.hasShape(shape)), CLOSED_COLOR, CLOSED_COLOR, 0.9);
  for (const object of states.children) object.renderOrder = 0.3;
  return states;
}
