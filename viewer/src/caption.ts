// The text at the top of a panel. Whatever can be long takes one line until it is expanded.

import { makeElement } from "./dom";
import { formatCount, formatTime } from "./format";
import type { Closure, Shape } from "./run_client";
import type { ViewedRun } from "./viewed_run";

/** More than fit in a line. */
const MAX_SUMMARIZED_CLOSURE_COUNT = 30;

export class Caption {
  readonly element = makeElement("div", "caption");
  private readonly title = makeElement("div", "title");
  private readonly stateLine = makeElement("div", "state");
  private readonly frameLines = makeElement("div", "frame");
  private readonly closureList = makeElement("details", "closures");

  constructor(private readonly run: ViewedRun, private readonly selectShape: (shape: Shape) => void) {
    const changes = makeElement("details", "changes");
    changes.append(makeElement("summary", "", run.entry.changes));
    changes.hidden = run.entry.changes === "";
    this.closureList.hidden = true;
    this.element.append(this.title, changes, this.stateLine, this.frameLines, this.closureList);
    // The camera's controls would take these from the expandable lines.
    for (const type of ["pointerdown", "mousedown", "touchstart", "wheel"]) this.element.addEventListener(type, (event) => event.stopPropagation());
    this.showState();
  }

  showState(): void {
    const { state: { state, end_reason, description, owner, waiting }, error } = this.run;
    this.title.textContent = this.title.title = this.run.getName() + (owner ? `, by ${owner}` : "");
    const [className, text] =
      error !== null ? ["unreachable", `unreachable: ${error}`] : waiting ? ["waiting", `${waiting}; ${description.replace(/^live: /, "")}`] : [end_reason ?? state, description];
    this.stateLine.textContent = text;
    this.stateLine.dataset.state = className;
  }

  showLines(lines: string[]): void {
    this.frameLines.textContent = lines.join("\n");
  }

  showClosures(closures: Closure[]): void {
    // The latest come first, since those tell a fork from its parent.
    const entries = [...closures].sort((a, b) => b.first_tick - a.first_tick).map((closure) => ({ ...closure, shape: this.run.catalog.shapes[closure.shape] }));
    const names = entries.slice(0, MAX_SUMMARIZED_CLOSURE_COUNT).map(({ shape, is_full }) => shape.id + (is_full ? " (full)" : ""));
    const summary = makeElement("summary", "", `closed now (${formatCount(entries.length)})`);
    summary.append(makeElement("span", "", `: ${names.join(", ")}`));
    const list = makeElement("div");
    for (const { shape, is_full, first_tick } of entries) {
      const button = list.appendChild(makeElement("button", "", `${shape.id}, ${is_full ? "full" : "closed"} since ${formatTime(first_tick)}`));
      button.onclick = () => this.selectShape(shape);
    }
    this.closureList.replaceChildren(summary, list);
    this.closureList.hidden = entries.length === 0;
  }
}
