// The static geometry of a scenario. Scene coordinates are metres, with z up.

import * as THREE from "three";
import type { Floor } from "./floor";
import type { Shape } from "./run_client";

export const METRES_PER_MILLIMETRE = 0.001;

export const CLOSED_COLOR = 0xff2222;
export const OUTLINE_COLORS = { level: 0x8fa0b5, connector: 0xc9a86a, exit: 0x37e07a, zone: 0x4a5a8a, door: 0xc58aff, road: 0x4d5866 };
const FILL_COLORS: Partial<Record<Shape["kind"], number>> = { level: 0x2c3644, connector: 0x6b5a38, exit: 0x1f9e52 };
/** Triangulation takes time in holes times vertices; a polygon above this product only gets its outline. */
const MAX_TRIANGULATION_COST = 4e8;

type Point = number[];

export function makeGeometry(positions: ArrayLike<number>, colors?: ArrayLike<number>): THREE.BufferGeometry {
  const geometry = new THREE.BufferGeometry();
  geometry.setAttribute("position", new THREE.BufferAttribute(Float32Array.from(positions), 3));
  if (colors) geometry.setAttribute("color", new THREE.BufferAttribute(Float32Array.from(colors), 3));
  return geometry;
}

function convertRing(ring: Point[]): THREE.Vector2[] {
  return ring.map(([x, y]) => new THREE.Vector2(x, y));
}

function addPoint(positions: number[], point: Point): void {
  for (const value of point) positions.push(value * METRES_PER_MILLIMETRE);
}

/** Each polygon is a shell and its holes. */
function groupRings(rings: Point[][]): Point[][][] {
  const polygons: Point[][][] = [];
  for (const ring of rings) {
    if (polygons.length === 0 || !THREE.ShapeUtils.isClockWise(convertRing(ring))) polygons.push([]);
    polygons[polygons.length - 1].push(ring);
  }
  return polygons;
}

function addTriangles(positions: number[], rings: Point[][]): void {
  for (const polygon of groupRings(rings)) {
    const points = polygon.flat();
    if (points.length * polygon.length > MAX_TRIANGULATION_COST) continue;
    const [shell, ...holes] = polygon.map(convertRing);
    for (const index of THREE.ShapeUtils.triangulateShape(shell, holes).flat()) addPoint(positions, points[index]);
  }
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

function isLineShape({ kind }: Shape): boolean {
  return kind === "door" || kind === "road";
}

/** The point of the lines or of the polygon `rings` that is nearest to `point`. */
function findNearestPoint(rings: Point[][], isLine: boolean, point: THREE.Vector3): THREE.Vector3 {
  const positions: number[] = [];
  addOutline(positions, rings, isLine);
  let nearest = new THREE.Vector3().fromArray(positions);
  let isInside = false;
  for (let offset = 0; offset < positions.length; offset += 6) {
    const [start, end] = [offset, offset + 3].map((index) => new THREE.Vector3().fromArray(positions, index));
    if (start.y > point.y !== end.y > point.y && point.x < start.x + ((end.x - start.x) * (point.y - start.y)) / (end.y - start.y)) isInside = !isInside;
    const candidate = new THREE.Line3(start, end).closestPointToPoint(point, true, new THREE.Vector3());
    if (candidate.distanceTo(point) < nearest.distanceTo(point)) nearest = candidate;
  }
  return isInside && !isLine ? point : nearest;
}

/** For each polygon or line of `shape`, its bounding sphere in metres, moved so that its centre lies on that part. */
export function measureParts(shape: Shape): THREE.Sphere[] {
  const rings = shape.rings.map(splitPoints);
  const isLine = isLineShape(shape);
  return (isLine ? rings.map((ring) => [ring]) : groupRings(rings)).map((part) => {
    const { center, radius } = measureShapes([{ ...shape, rings: [part[0].flat()] }]).getBoundingSphere(new THREE.Sphere());
    return new THREE.Sphere(findNearestPoint(part, isLine, center), radius);
  });
}

/** Floors are translucent, so that the crowd below them stays visible. */
function addShapes(plan: THREE.Group, shapes: Shape[], outlineColor: number, fillColor?: number): void {
  const triangles: number[] = [];
  const lines: number[] = [];
  for (const shape of shapes) {
    const rings = shape.rings.map(splitPoints);
    const isLine = isLineShape(shape);
    if (fillColor !== undefined && !isLine) addTriangles(triangles, rings);
    addOutline(lines, rings, isLine);
  }
  const fill = { color: fillColor ?? 0, opacity: 0.6, transparent: true, depthWrite: false, side: THREE.DoubleSide };
  const outline = { color: outlineColor, opacity: 0.8, transparent: true, depthWrite: false };
  plan.add(new THREE.Mesh(makeGeometry(triangles), new THREE.MeshBasicMaterial(fill)));
  plan.add(new THREE.LineSegments(makeGeometry(lines), new THREE.LineBasicMaterial(outline)));
}

export function buildFloorPlan(shapes: Shape[], closedShapes: Set<Shape>, floor: Floor): THREE.Group {
  const plan = new THREE.Group();
  const shownShapes = shapes.filter((shape) => floor.hasShape(shape));
  for (const [kind, outlineColor] of Object.entries(OUTLINE_COLORS)) {
    const openShapes = shownShapes.filter((shape) => shape.kind === kind && !closedShapes.has(shape));
    addShapes(plan, openShapes, outlineColor, FILL_COLORS[kind as Shape["kind"]]);
  }
  addShapes(plan, shownShapes.filter((shape) => closedShapes.has(shape)), CLOSED_COLOR, CLOSED_COLOR);
  return plan;
}
