// One page of the runs that match the filter, and the pair that the user has selected.

import { getElement } from "../dom";
import { formatCount } from "../format";
import { getReportUrl, getViewerUrl, type Run, type Store } from "./api";
import { setLinkUrl, setText } from "./elements";
import { RunRow } from "./run_row";

/** Only the rows of a page read their runs' histories. */
const PAGE_ROW_COUNT = 25;
/** The browser has six connections to a server, and the others stay free for the user's requests. */
const MAX_PROGRESS_REQUEST_COUNT = 3;

export class RunTable {
  private readonly body = getElement<HTMLTableElement>("runs").tBodies[0];
  private runs: Run[] = [];
  private rows = new Map<string, RunRow>();
  private selectedIds: string[] = [];
  private firstIndex = 0;
  private progressRequestCount = 0;

  /** `onChange` is called after the user has changed a run. */
  constructor(private readonly store: Store, private readonly onChange: () => void) {
    getElement("filter").oninput = getElement("mine").onchange = () => this.showPage(0);
    getElement("previous-page").onclick = () => this.showPage(this.firstIndex - PAGE_ROW_COUNT);
    getElement("next-page").onclick = () => this.showPage(this.firstIndex + PAGE_ROW_COUNT);
  }

  showRuns(runs: Run[]): void {
    this.runs = runs;
    this.selectedIds = this.selectedIds.filter((id) => runs.some((run) => run.id === id));
    this.showPage(this.firstIndex);
  }

  private listMatchingRuns(): Run[] {
    const words = getElement("filter").value.toLowerCase().split(" ");
    const isOnlyMine = getElement("mine").checked;
    return this.runs.filter(({ id, name, owner, state }) => {
      const text = `${name} ${owner} ${state}`.toLowerCase();
      return (!isOnlyMine || owner === this.store.user) && words.every((word) => text.includes(word) || word === id);
    });
  }

  private showPage(firstIndex: number): void {
    const runs = this.listMatchingRuns();
    this.firstIndex = Math.max(0, Math.min(firstIndex, (Math.ceil(runs.length / PAGE_ROW_COUNT) - 1) * PAGE_ROW_COUNT));
    const pageRuns = runs.slice(this.firstIndex, this.firstIndex + PAGE_ROW_COUNT);
    const makeRow = (run: Run): RunRow => new RunRow(this.store, run, () => this.toggleSelection(run.id), this.onChange);
    this.rows = new Map(pageRuns.map((run) => [run.id, this.rows.get(run.id) ?? makeRow(run)]));
    for (const run of pageRuns) this.rows.get(run.id)?.showRun(run);
    const elements = [...this.rows.values()].map(({ element }) => element);
    // Moving a row would take its focus.
    if (elements.length !== this.body.rows.length || elements.some((element, index) => element !== this.body.rows[index])) this.body.replaceChildren(...elements);
    const endIndex = this.firstIndex + pageRuns.length;
    const emptyText = this.runs.length === 0 ? "There is no run yet." : "No run matches the filter.";
    setText(getElement("page"), runs.length === 0 ? emptyText : `${formatCount(this.firstIndex + 1)} to ${formatCount(endIndex)} of ${formatCount(runs.length)}`);
    getElement("previous-page").hidden = this.firstIndex === 0;
    getElement("next-page").hidden = endIndex === runs.length;
    this.showSelection();
    this.loadProgress();
  }

  /** The row that has waited longest comes first, so that running runs do not starve the others. */
  private loadProgress(): void {
    const rows = [...this.rows.values()].filter((row) => row.needsProgress()).sort((a, b) => a.requestTimeMs - b.requestTimeMs);
    for (const row of rows.slice(0, MAX_PROGRESS_REQUEST_COUNT - this.progressRequestCount)) {
      ++this.progressRequestCount;
      row.loadProgress().finally(() => {
        --this.progressRequestCount;
        this.loadProgress();
      });
    }
  }

  /** A third run replaces the second, so that a baseline stays selected. */
  private toggleSelection(id: string): void {
    this.selectedIds = this.selectedIds.includes(id) ? this.selectedIds.filter((other) => other !== id) : [...this.selectedIds.slice(0, 1), id];
    this.showSelection();
  }

  /** The older run is A, since a variant follows its baseline. */
  private showSelection(): void {
    for (const [id, row] of this.rows) row.checkbox.checked = this.selectedIds.includes(id);
    const ids = this.runs.map(({ id }) => id).filter((id) => this.selectedIds.includes(id)).reverse();
    setText(getElement("selection"), ["Select two runs:", "Select one more run:", "Two runs selected:"][ids.length]);
    setLinkUrl(getElement<HTMLAnchorElement>("watch-both"), ids.length === 2 ? getViewerUrl(ids) : null);
    setLinkUrl(getElement<HTMLAnchorElement>("compare"), ids.length === 2 ? getReportUrl(ids) : null);
  }
}
