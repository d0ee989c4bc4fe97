// The records of entities.bin (docs/http-api.md).

import type { Floor } from "./floor";

const ENTITY = { size: 40, id: 0, x: 4, y: 8, z: 12, vx: 16, vy: 18, progress: 24, stage: 38, flags: 39, kindMask: 3, vehicleKind: 1, trappedFlag: 8 };
const PASSENGER_STAGE = 8;
const CARRIER_IDS = { firstBus: 0xfe000000, firstCabin: 0xfe800000, end: 0xff000000 };
const METRES_PER_SECOND_PER_VELOCITY_UNIT = 0.01;
const PEDESTRIAN_DIAMETER = 0.42;
const VEHICLE_DIAMETER = 2.2;
const BUS_DIAMETER = 3.2;
const CABIN_DIAMETER = 1.5;

/** The position is in millimetres, the speed in m/s and the diameter in metres. */
export interface DrawnAgent {
  id: number;
  x: number;
  y: number;
  z: number;
  speed: number;
  diameter: number;
  isVehicle: boolean;
  isTrapped: boolean;
  /** A bus or a lift cabin. */
  isCarrier: boolean;
}

export interface DrawnCarrier {
  id: number;
  position: number[];
  load: number;
}

export function countEntities(entities: ArrayBuffer): number {
  return entities.byteLength / ENTITY.size;
}

function isPassenger(view: DataView, offset: number): boolean {
  return (view.getUint8(offset + ENTITY.flags) & ENTITY.kindMask) === ENTITY.vehicleKind && view.getUint8(offset + ENTITY.stage) >= PASSENGER_STAGE;
}

/** Calls `visit` for each agent, bus and cabin on `floor`, always with the same object. It omits passengers. */
export function visitAgents(entities: ArrayBuffer, floor: Floor, visit: (agent: Readonly<DrawnAgent>) => void): void {
  const view = new DataView(entities);
  const agent: DrawnAgent = { id: 0, x: 0, y: 0, z: 0, speed: 0, diameter: 0, isVehicle: false, isTrapped: false, isCarrier: false };
  for (let offset = 0; offset < entities.byteLength; offset += ENTITY.size) {
    const flags = view.getUint8(offset + ENTITY.flags);
    agent.x = view.getInt32(offset + ENTITY.x, true);
    agent.y = view.getInt32(offset + ENTITY.y, true);
    agent.z = view.getInt32(offset + ENTITY.z, true);
    agent.id = view.getUint32(offset + ENTITY.id, true);
    agent.isCarrier = agent.id >= CARRIER_IDS.firstBus && agent.id < CARRIER_IDS.end;
    const isDrawn = agent.isCarrier || ((flags & ENTITY.kindMask) <= ENTITY.vehicleKind && !isPassenger(view, offset));
    // A cabin between two floors belongs to the nearer one.
    const isOnFloor = agent.isCarrier ? agent.z >= floor.range.min && agent.z < floor.range.max : isDrawn && floor.hasPosition(agent.x, agent.y, agent.z);
    if (!isOnFloor) continue;
    agent.isVehicle = (flags & ENTITY.kindMask) === ENTITY.vehicleKind;
    agent.isTrapped = (flags & ENTITY.trappedFlag) !== 0;
    agent.diameter = agent.isCarrier ? (agent.id < CARRIER_IDS.firstCabin ? BUS_DIAMETER : CABIN_DIAMETER) : agent.isVehicle ? VEHICLE_DIAMETER : PEDESTRIAN_DIAMETER;
    agent.speed = Math.hypot(view.getInt16(offset + ENTITY.vx, true), view.getInt16(offset + ENTITY.vy, true)) * METRES_PER_SECOND_PER_VELOCITY_UNIT;
    visit(agent);
  }
}

/** The buses and cabins on `floor`, the fullest first. */
export function listCarriers(entities: ArrayBuffer, floor: Floor): DrawnCarrier[] {
  const carriers = new Map<number, DrawnCarrier>();
  visitAgents(entities, floor, ({ id, x, y, z, isCarrier }) => isCarrier && carriers.set(id, { id, position: [x, y, z], load: 0 }));
  const view = new DataView(entities);
  for (let offset = 0; offset < entities.byteLength; offset += ENTITY.size) {
    const carrier = isPassenger(view, offset) && carriers.get(view.getUint32(offset + ENTITY.progress, true));
    if (carrier) ++carrier.load;
  }
  return [...carriers.values()].sort((a, b) => b.load - a.load);
}
