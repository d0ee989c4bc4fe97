// Trains, buses and lift cabins, and their loads.

import * as THREE from "three";
import type { DrawnCarrier } from "./entities";
import type { Floor } from "./floor";
import { SERVICE_COLOR } from "./floor_plan";
import { formatCount, formatTime, TICKS_PER_SECOND } from "./format";
import type { Note } from "./labels";
import { buildRibbons, makeRibbonMaterial } from "./ribbons";
import type { Counts, Service, ServiceState, Shape } from "./run_client";
import { listOutlines } from "./shapes";
import type { ViewedRun } from "./viewed_run";

const LISTED_SERVICE_COUNT = 3;
const trainMaterial = makeRibbonMaterial(SERVICE_COLOR, 5);

function formatLoad(load: number, { capacity }: Service): string {
  return capacity === null ? formatCount(load) : `${formatCount(load)} of ${formatCount(capacity)}`;
}

/** In whole seconds, rounded up. */
function formatTimeUntil(laterTick: number, tick: number): string {
  return formatTime(Math.ceil((laterTick - tick) / TICKS_PER_SECOND) * TICKS_PER_SECOND);
}

/** The train at the platform if there is one, and then the next. */
function describeTrains(service: Service, { train, next_arrival_tick: nextTick }: ServiceState, tick: number): string[] {
  return [
    ...(train ? [`${formatLoad(train.load, service)} boarded, leaves in ${formatTimeUntil(train.departure_tick, tick)}`] : []),
    ...(nextTick === undefined ? [] : [nextTick === null ? "no further train" : `next train in ${formatTimeUntil(nextTick, tick)}`]),
  ];
}

/** A train's doors, a lift's landing or a shuttle's stops. */
export function findServiceShape(run: ViewedRun, { kind, id }: Service): Shape | undefined {
  return run.findShape(`${kind === "train" ? "exit" : kind}:${id}`);
}

function listServices(run: ViewedRun, counts: Counts): { service: Service; state: ServiceState; shape: Shape | undefined }[] {
  return run.catalog.services.map((service, index) => ({ service, state: counts.services[index], shape: findServiceShape(run, service) }));
}

function findCarrierService(run: ViewedRun, id: number): Service | undefined {
  return run.catalog.services.find(({ first_carrier_id: firstId, carrier_count: count }) => id >= firstId && id < firstId + count);
}

/** The service of a bus or cabin with an ID, or of a result of findServiceShape. */
export function findService(run: ViewedRun, subject: Shape | number): Service | undefined {
  return typeof subject === "number" ? findCarrierService(run, subject) : run.catalog.services.find((service) => findServiceShape(run, service) === subject);
}

function getServiceState(run: ViewedRun, counts: Counts, service: Service): ServiceState {
  return counts.services[run.catalog.services.indexOf(service)];
}

/** A line for the caption with the largest waiting crowds; none if nobody waits. */
export function summarizeServices(run: ViewedRun, counts: Counts): string[] {
  const parts = listServices(run, counts).filter(({ state }) => state.waiting_count > 0).sort((a, b) => b.state.waiting_count - a.state.waiting_count).slice(0, LISTED_SERVICE_COUNT);
  return parts.length === 0 ? [] : [`waiting: ${parts.map(({ service, state }) => `${formatCount(state.waiting_count)} for ${service.id}`).join(", ")}`];
}

/** Lines for a card. */
export function describeService(run: ViewedRun, counts: Counts, service: Service): string[] {
  const state = getServiceState(run, counts, service);
  return [...describeTrains(service, state, counts.tick), `${formatCount(state.waiting_count)} waiting for ${service.id}`];
}

export function listServiceNotes(run: ViewedRun, counts: Counts, carriers: DrawnCarrier[]): Note[] {
  const trainNotes = listServices(run, counts).flatMap(({ service, state, shape }): Note[] => {
    const [text] = describeTrains(service, state, counts.tick);
    return shape && text ? [{ subject: shape, text: `${service.id}: ${text}`, className: "service" }] : [];
  });
  const carrierNotes = carriers.flatMap((carrier): Note[] => {
    const service = findCarrierService(run, carrier.id);
    return service ? [{ subject: carrier, text: `${service.id}: ${formatLoad(carrier.load, service)}`, className: "service" }] : [];
  });
  return [...trainNotes, ...carrierNotes];
}

/** The open doors of the trains that are at their platforms. */
export function buildTrains(run: ViewedRun, counts: Counts, floor: Floor): THREE.Object3D {
  const lines = listServices(run, counts).flatMap(({ state, shape }) => (state.train && shape && floor.hasShape(shape) ? listOutlines(shape) : []));
  return buildRibbons(lines, trainMaterial, 2.5);
}
