// The row of one run: its state, its progress and what the user can do with it.

import { describeError, makeElement } from "../dom";
import { formatCount, formatTime } from "../format";
import { getReportUrl, getViewerUrl, type Progress, type Run, sendRequest, type Store } from "./api";
import { formatDuration, makeButton, reportFailure, setLinkUrl, setText } from "./elements";

const ACTIVE_STATES: Run["state"][] = ["queued", "running", "waiting", "recovering"];
/** The end reasons whose names do not speak for themselves. */
const END_NAMES: Record<string, string> = { ticks: "cut off", duration: "cut off", caught: "some caught", trapped: "some trapped" };
const RUNNING_REFRESH_INTERVAL_MS = 1000;
const RETRY_INTERVAL_MS = 5000;
const DATE_FORMAT = new Intl.DateTimeFormat(undefined, { dateStyle: "medium", timeStyle: "short" });
const TIME_FORMAT = new Intl.DateTimeFormat(undefined, { timeStyle: "short" });

function describeProgress({ state }: Run, { committed_tick_count: tickCount, description = "", removal_count = 0, agent_count = 0, expected_end: end }: Progress): string {
  if (tickCount === 0) return "";
  // The description starts with the state or the end reason.
  if (!ACTIVE_STATES.includes(state)) return description.slice(description.indexOf(": ") + 2);
  const text = `${formatTime(tickCount - 1)} simulated; ${formatCount(removal_count)} of ${formatCount(agent_count)} agents evacuated`;
  if (state !== "running") return text;
  return end ? `${text}; ends in about ${formatDuration(end.remaining_seconds)} (${TIME_FORMAT.format(Date.now() + 1000 * end.remaining_seconds)})` : `${text}; too early to predict the end`;
}

function makeCell(className: string, ...children: HTMLElement[]): HTMLElement {
  const cell = makeElement("td", className);
  cell.append(...children);
  return cell;
}

export class RunRow {
  readonly element = makeElement("tr");
  readonly checkbox = Object.assign(makeElement("input"), { type: "checkbox" });
  /** When it last asked for its progress. */
  requestTimeMs = 0;
  private readonly name = makeElement("a", "name");
  private readonly changes = makeElement("div", "muted changes");
  private readonly owner = makeElement("div", "owner");
  private readonly date = makeElement("div", "muted");
  private readonly state = makeElement("div", "state");
  private readonly note = makeElement("div", "muted note");
  private readonly bar = makeElement("progress");
  private readonly progressText = makeElement("div", "progress");
  private readonly reportLink = Object.assign(makeElement("a", "", "Report"), { target: "_blank" });
  private readonly cancelButton = makeButton("Cancel", () => this.cancelRun());
  private readonly resumeButton = makeButton("Resume", () => this.changeRun("resume", "POST", "/resume"));
  private readonly deleteButton = makeButton("Delete", () => this.deleteRun());
  private progress: Progress | null = null;
  private progressError = "";
  private isLoading = false;
  /** The result of getProgressKey at the last request. */
  private requestedKey = "";

  constructor(private readonly store: Store, private run: Run, onSelect: () => void, private readonly onChange: () => void) {
    this.checkbox.onchange = onSelect;
    this.name.href = getViewerUrl([run.id]);
    this.element.append(
      makeCell("", this.checkbox),
      makeCell("", this.name, this.changes),
      makeCell("", this.owner, this.date),
      makeCell("", this.state, this.note),
      makeCell("", this.bar, this.progressText),
      makeCell("actions", this.reportLink, this.cancelButton, this.resumeButton, this.deleteButton),
    );
  }

  showRun(run: Run): void {
    this.run = run;
    const { progress } = this;
    const endReason = run.state === "finished" ? progress?.end_reason : null;
    this.checkbox.ariaLabel = `Select ${this.getName()}`;
    this.name.title = run.location;
    setText(this.name, this.getName());
    setText(this.changes, progress ? [progress.changes, `seed ${progress.seed}`].filter(Boolean).join("; ") : "");
    setText(this.owner, run.owner);
    setText(this.date, run.submit_unix_time_us === 0 ? "" : DATE_FORMAT.format(run.submit_unix_time_us / 1000));
    setText(this.state, endReason ? `finished: ${END_NAMES[endReason] ?? endReason}` : run.state);
    this.state.dataset.state = endReason ?? run.state;
    setText(this.note, run.note);
    this.bar.hidden = !progress?.agent_count;
    this.bar.value = (progress?.removal_count ?? 0) / (progress?.agent_count || 1);
    setText(this.progressText, this.progressError || (progress ? describeProgress(run, progress) : "…"));
    setLinkUrl(this.reportLink, (run.committed_tick_count ?? progress?.committed_tick_count) === 0 ? null : getReportUrl([run.id]));
    this.cancelButton.hidden = !run.is_changeable || !ACTIVE_STATES.includes(run.state);
    this.resumeButton.hidden = run.state !== "stopped";
    this.deleteButton.hidden = !run.is_changeable;
  }

  needsProgress(): boolean {
    const ageMs = performance.now() - this.requestTimeMs;
    if (this.isLoading) return false;
    if (this.requestedKey !== this.getProgressKey()) return true;
    return this.progressError === "" ? this.run.state === "running" && ageMs > RUNNING_REFRESH_INTERVAL_MS : ageMs > RETRY_INTERVAL_MS;
  }

  async loadProgress(): Promise<void> {
    this.isLoading = true;
    this.requestedKey = this.getProgressKey();
    try {
      this.progress = await sendRequest<Progress>("GET", `runs/${this.run.id}`);
      this.progressError = "";
    } catch (error) {
      this.progressError = `cannot be read: ${describeError(error)}`;
    }
    this.isLoading = false;
    this.requestTimeMs = performance.now();
    this.showRun(this.run);
  }

  private getName(): string {
    return this.run.name || this.run.id;
  }

  private getProgressKey(): string {
    return `${this.run.state} ${this.run.committed_tick_count}`;
  }

  private cancelRun(): void {
    const consequence = this.store.is_cluster ? "Its ticks so far stay, but it cannot continue." : "It can be resumed.";
    if (confirm(`Cancel "${this.getName()}" of ${this.run.owner}? ${consequence}`)) this.changeRun("cancel", "POST", "/cancel");
  }

  private deleteRun(): void {
    const extent = this.store.is_cluster ? "its results" : `everything in ${this.run.location}`;
    if (confirm(`Delete "${this.getName()}" of ${this.run.owner}, with ${extent}? This cannot be undone.`)) this.changeRun("delete", "DELETE", "");
  }

  private async changeRun(verb: string, method: string, route: string): Promise<void> {
    this.element.inert = true;
    await reportFailure(`${verb} ${this.getName()}`, sendRequest(method, `runs/${this.run.id}${route}`));
    this.element.inert = false;
    this.onChange();
  }
}
