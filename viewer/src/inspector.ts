// The card of the selected agent or shape, with its state in each run.

import { AgentTrack } from "./agent_track";
import { getElement, makeElement } from "./dom";
import { formatCount, formatTime } from "./format";
import type { Panel } from "./panel";
import type { Target } from "./picking";
import type { Service, Shape } from "./run_client";
import { publishSelection } from "./selection";
import { describeService, findService, findServiceShape } from "./services";
import { getShapeKey, isClosable, KIND_NAMES } from "./shapes";

function describeShape({ run, frame: { counts, traffic } }: Panel, shape: Shape): string[] {
  if (!counts) return [];
  const lines: string[] = [];
  const closures = run.closures.filter((closure) => run.catalog.shapes[closure.shape] === shape && counts.tick < (closure.end_tick ?? Infinity));
  const [closure] = closures.sort((a, b) => a.first_tick - b.first_tick);
  if (closure) {
    const interval = `${closure.is_full ? "full" : "closed"} from ${formatTime(closure.first_tick)}${closure.end_tick === null ? "" : ` until ${formatTime(closure.end_tick)}`}`;
    lines.push(closure.first_tick <= counts.tick ? interval : `open; ${interval}`);
  } else if (isClosable(shape)) {
    lines.push("open");
  }
  const passageCount = shape.kind === "exit" ? counts.exit_counts[run.catalog.exit_ids.indexOf(shape.id)] : shape.kind === "door" ? counts.door_counts[run.catalog.door_ids.indexOf(shape.id)] : undefined;
  if (passageCount !== undefined) lines.push(`${formatCount(passageCount)} agents have passed`);
  const orderTick = run.orderTicks.get(shape);
  if (orderTick !== undefined) lines.push(`ordered out at ${formatTime(orderTick)}`);
  if (shape.kind === "road" && traffic) lines.push(...traffic.describeRoad(shape));
  return lines;
}

function describeAgent(agentId: number, service: Service | undefined): string {
  if (!service) return `Agent ${agentId}`;
  return service.kind === "lift" ? `${service.id} (lift)` : `Bus ${agentId - service.first_carrier_id + 1} of ${service.id}`;
}

export class Inspector {
  private readonly element = getElement<HTMLElement>("inspector");
  private readonly followToggle = getElement("follow");
  /** `panel` is the one in which it was selected. */
  selection: { panel: Panel; target: Target } | null = null;
  /** Increases with each change of `selection`. */
  selectionCount = 0;
  private isPublished = false;

  /** `onChange` is called after each change of the selection. */
  constructor(private readonly panels: Panel[], private readonly onChange: () => void) {
    getElement("deselect").onclick = () => this.deselect();
    addEventListener("keydown", ({ key }) => key === "Escape" && this.deselect());
  }

  /** The panel whose track the camera follows. */
  getFollowedPanel(): Panel | null {
    return this.followToggle.checked && this.selection?.panel.track ? this.selection.panel : null;
  }

  /** The other run shows the shape of the same kind and ID, or if it has the same scenario, the agent of the same ID. */
  selectTarget(panel: Panel, target: Target | null): void {
    this.selection = target && { panel, target };
    ++this.selectionCount;
    const shape = target && "shape" in target ? target.shape : null;
    const agent = target && "agentId" in target ? target : null;
    for (const other of this.panels) {
      other.highlightShape((shape && other.run.findShape(getShapeKey(shape))) ?? null);
      other.track = agent && other.run.catalog.name === panel.run.catalog.name ? new AgentTrack(other.run.client, agent.agentId, agent.position) : null;
    }
    this.element.hidden = target === null;
    getElement("subject").textContent = shape ? `${shape.id} (${KIND_NAMES[shape.kind]})` : agent && describeAgent(agent.agentId, findService(panel.run, agent.agentId));
    (this.followToggle.parentElement as HTMLElement).hidden = agent === null;
    getElement("facts").replaceChildren();
    getElement("actions").replaceChildren();
    publishSelection(null);
    this.isPublished = false;
    if (shape) this.showFacts();
    this.onChange();
  }

  /** Of the frames on the screen. */
  showFacts(): void {
    const target = this.selection?.target;
    if (!target) return;
    const elements = this.panels.flatMap((panel) => {
      const { run, track, frame: { counts } } = panel;
      const shape = "shape" in target && run.findShape(getShapeKey(target.shape));
      const lines = shape ? describeShape(panel, shape) : track && counts ? track.describeState(counts.tick) : [];
      const subject = shape || track?.id;
      const service = subject === undefined ? undefined : findService(run, subject);
      if (service && counts) lines.push(...describeService(run, counts, service));
      const heading = this.panels.length > 1 && lines.length > 0 ? [makeElement("h3", "", run.getName())] : [];
      return [...heading, ...lines.map((line) => makeElement("div", "", line))];
    });
    getElement("facts").replaceChildren(...elements);
    this.publishClosable();
  }

  /** Once for each selection, as soon as its panel has a tick. */
  private publishClosable(): void {
    if (!this.selection?.panel.frame.counts || this.isPublished) return;
    const { panel: { run, frame }, target } = this.selection;
    const { counts } = this.selection.panel.frame;
    const service = "agentId" in target ? findService(run, target.agentId) : undefined;
    const shape = "shape" in target ? target.shape : service && findServiceShape(run, service);
    if (!shape || !isClosable(shape)) return;
    this.isPublished = true;
    const isClosed = frame.closures.some((closure) => run.catalog.shapes[closure.shape] === shape);
    publishSelection({ runId: run.entry.id, shape, tick: counts.tick, isClosed, actions: getElement("actions").appendChild(makeElement("div")) });
  }

  private deselect(): void {
    this.selectTarget(this.panels[0], null);
  }
}
