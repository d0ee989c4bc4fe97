// Agents and density cells as point clouds.

import * as THREE from "three";
import { countEntities, visitAgents } from "./entities";
import type { Floor } from "./floor";
import { METRES_PER_MILLIMETRE, makeGeometry, SERVICE_COLOR } from "./floor_plan";
import { screenUniforms } from "./ribbons";
import type { Box, Catalog } from "./run_client";

export interface ColorClass {
  upperBound: number;
  color: THREE.Color;
  label: string;
}

export function makeClass(upperBound: number, color: number, label: string): ColorClass {
  return { upperBound, color: new THREE.Color(color), label };
}

const VEHICLE_CLASS = makeClass(Infinity, 0xffffff, "faster vehicle");
const QUEUE_CLASS = makeClass(2, 0xc41e5c, "vehicle under 2 m/s");
const TRAPPED_CLASS = makeClass(NaN, 0xff3df5, "trapped");
const VEHICLE_CLASSES = [QUEUE_CLASS, VEHICLE_CLASS];
export const AGENT_CLASSES = [
  makeClass(0.2, 0xff5a4d, "under 0.2 m/s"),
  makeClass(0.5, 0xffa53d, "0.5"),
  makeClass(1, 0xf2e96b, "1"),
  makeClass(Infinity, 0x5cc8ff, "faster"),
  QUEUE_CLASS,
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

/** Points with a diameter in metres, and at least a pixel and a half. */
const pointMaterial = new THREE.ShaderMaterial({
  uniforms: screenUniforms,
  vertexColors: THREE.VertexColors,
  transparent: true,
  vertexShader: `
    uniform float pixelsPerRadian;
    uniform float pixelRatio;
    attribute float diameter;
    varying vec3 pointColor;
    void main() {
      vec4 viewPosition = modelViewMatrix * vec4(position, 1.0);
      gl_Position = projectionMatrix * viewPosition;
      gl_PointSize = max(diameter * pixelRatio * pixelsPerRadian / -viewPosition.z, 1.5);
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
  const builder = new PointCloudBuilder(countEntities(entities));
  visitAgents(entities, floor, ({ x, y, z, speed, diameter, isVehicle, isTrapped, isCarrier }) =>
    builder.addPoint(x, y, z, diameter, isCarrier ? SERVICE_COLOR : isTrapped ? TRAPPED_CLASS.color : findColor(isVehicle ? VEHICLE_CLASSES : AGENT_CLASSES, speed)),
  );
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
