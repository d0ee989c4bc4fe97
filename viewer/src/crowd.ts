// Agents and density cells as point clouds.

import * as THREE from "three";
import type { Floor } from "./floor";
import { METRES_PER_MILLIMETRE, makeGeometry } from "./floor_plan";
import type { Box, Catalog } from "./run_client";

export interface ColorClass {
  upperBound: number;
  color: THREE.Color;
  label: string;
}

function makeClass(upperBound: number, color: number, label: string): ColorClass {
  return { upperBound, color: new THREE.Color(color), label };
}

const VEHICLE_CLASS = makeClass(NaN, 0xffffff, "vehicle");
const TRAPPED_CLASS = makeClass(NaN, 0xff3df5, "trapped");
export const AGENT_CLASSES = [
  makeClass(0.2, 0xff5a4d, "under 0.2 m/s"),
  makeClass(0.5, 0xffa53d, "0.5"),
  makeClass(1, 0xf2e96b, "1"),
  makeClass(Infinity, 0x5cc8ff, "faster"),
  VEHICLE_CLASS,
  TRAPPED_CLASS,
];
export const DENSITY_CLASSES = [
  makeClass(0.43, 0x3d7fbf, "up to 0.43/m²"),
  makeClass(1.08, 0x7fd0a0, "1.08"),
  makeClass(2.15, 0xf2e96b, "2.15"),
  makeClass(4, 0xffa53d, "4"),
  makeClass(Infinity, 0xff3b30, "denser"),
];

/** The layout of an entity (docs/http-api.md). */
const ENTITY = { size: 40, x: 4, y: 8, z: 12, vx: 16, vy: 18, flags: 39, kindMask: 3, vehicleKind: 1, trappedFlag: 8 };
const METRES_PER_SECOND_PER_VELOCITY_UNIT = 0.01;
const PEDESTRIAN_DIAMETER = 0.42;
const VEHICLE_DIAMETER = 2.2;
/** Point k of a spiral with this angle and a radius of STACK_SPACING_MM * sqrt(k) overlaps no other vehicle. */
const GOLDEN_ANGLE = Math.PI * (3 - Math.sqrt(5));
const STACK_SPACING_MM = VEHICLE_DIAMETER / METRES_PER_MILLIMETRE;

/** Points with a diameter in metres, and at least a pixel and a half. */
export const pointMaterial = new THREE.ShaderMaterial({
  uniforms: { pixelsPerRadian: { value: 1 } },
  vertexColors: THREE.VertexColors,
  transparent: true,
  vertexShader: `
    uniform float pixelsPerRadian;
    attribute float diameter;
    varying vec3 pointColor;
    void main() {
      vec4 viewPosition = modelViewMatrix * vec4(position, 1.0);
      gl_Position = projectionMatrix * viewPosition;
      gl_PointSize = max(diameter * pixelsPerRadian / -viewPosition.z, 1.5);
      pointColor = color;
    }`,
  fragmentShader: `
    varying vec3 pointColor;
    void main() {
      if (length(gl_PointCoord - 0.5) > 0.55) discard;
      gl_FragColor = vec4(pointColor, 1.0);
    }`,
});

class PointCloudBuilder {
  private readonly positions: Float32Array;
  private readonly colors: Float32Array;
  private readonly diameters: Float32Array;
  private count = 0;

  constructor(capacity: number) {
    this.positions = new Float32Array(3 * capacity);
    this.colors = new Float32Array(3 * capacity);
    this.diameters = new Float32Array(capacity);
  }

  /** The position is in millimetres. */
  addPoint(x: number, y: number, z: number, diameter: number, color: THREE.Color): void {
    const offset = 3 * this.count;
    this.positions[offset] = x * METRES_PER_MILLIMETRE;
    this.positions[offset + 1] = y * METRES_PER_MILLIMETRE;
    this.positions[offset + 2] = z * METRES_PER_MILLIMETRE;
    color.toArray(this.colors, offset);
    this.diameters[this.count++] = diameter;
  }

  buildPoints(): THREE.Points {
    const geometry = makeGeometry(this.positions.subarray(0, 3 * this.count), this.colors.subarray(0, 3 * this.count));
    geometry.setAttribute("diameter", new THREE.BufferAttribute(this.diameters.subarray(0, this.count), 1));
    const points = new THREE.Points(geometry, pointMaterial);
    points.frustumCulled = false;
    points.renderOrder = 1;
    return points;
  }
}

function findColor(classes: ColorClass[], value: number): THREE.Color {
  return (classes.find(({ upperBound }) => value <= upperBound) ?? classes[0]).color;
}

export function countPoints(points: THREE.Points): number {
  return (points.geometry as THREE.BufferGeometry).getAttribute("position").count;
}

export function buildAgents(entities: ArrayBuffer, floor: Floor): THREE.Points {
  const view = new DataView(entities);
  const builder = new PointCloudBuilder(entities.byteLength / ENTITY.size);
  const stackSizes = new Map<string, number>();
  for (let offset = 0; offset < entities.byteLength; offset += ENTITY.size) {
    const flags = view.getUint8(offset + ENTITY.flags);
    const x = view.getInt32(offset + ENTITY.x, true);
    const y = view.getInt32(offset + ENTITY.y, true);
    const z = view.getInt32(offset + ENTITY.z, true);
    if ((flags & ENTITY.kindMask) > ENTITY.vehicleKind || !floor.hasPosition(x, y, z)) continue;
    const isVehicle = (flags & ENTITY.kindMask) === ENTITY.vehicleKind;
    const velocity = Math.hypot(view.getInt16(offset + ENTITY.vx, true), view.getInt16(offset + ENTITY.vy, true));
    const color = isVehicle ? VEHICLE_CLASS.color : findColor(AGENT_CLASSES, velocity * METRES_PER_SECOND_PER_VELOCITY_UNIT);
    // Trapped vehicles take no space, so those of one origin have one position.
    let stackIndex = 0;
    if (isVehicle && flags & ENTITY.trappedFlag) {
      const key = `${x},${y},${z}`;
      stackIndex = stackSizes.get(key) ?? 0;
      stackSizes.set(key, stackIndex + 1);
    }
    const [radius, angle] = [STACK_SPACING_MM * Math.sqrt(stackIndex), GOLDEN_ANGLE * stackIndex];
    builder.addPoint(x + radius * Math.cos(angle), y + radius * Math.sin(angle), z, isVehicle ? VEHICLE_DIAMETER : PEDESTRIAN_DIAMETER, flags & ENTITY.trappedFlag ? TRAPPED_CLASS.color : color);
  }
  return builder.buildPoints();
}

/** The cells of `floor` outside `agentBox`, and the pedestrians of all its cells. */
export function buildDensity(cells: ArrayBuffer, grid: Catalog["density_grid"], floor: Floor, agentBox: Box | null): [THREE.Points, number] {
  const values = new Int32Array(cells);
  const densities = new Float32Array(cells);
  const side = grid.cell_size_mm * METRES_PER_MILLIMETRE;
  const builder = new PointCloudBuilder(values.length / 5);
  let pedestrianCount = 0;
  // A cell is its layer, row, column, count and density.
  for (let index = 0; index < values.length; index += 5) {
    const x = (values[index + 2] + 0.5) * grid.cell_size_mm;
    const y = (values[index + 1] + 0.5) * grid.cell_size_mm;
    const z = grid.layer_elevations_mm[values[index]];
    if (floor.elevation !== null && z !== floor.elevation) continue;
    pedestrianCount += values[index + 3];
    if (agentBox && x >= agentBox[0] && x < agentBox[3] && y >= agentBox[1] && y < agentBox[4]) continue;
    builder.addPoint(x, y, z, 1.3 * side, findColor(DENSITY_CLASSES, densities[index + 4]));
  }
  return [builder.buildPoints(), pedestrianCount];
}
