// The entry point of the console's page, and the loop that keeps it up to date.

import { describeError, getElement, makeElement } from "../dom";
import { type Job, sendRequest, type Status, type Store } from "./api";
import { showNotice, updateChildren } from "./elements";
import { showJobs } from "./jobs";
import { showMachines } from "./machines";
import { RunTable } from "./run_table";
import { SubmissionDialog } from "./submission";

const POLL_INTERVAL_MS = 1500;

class ConsolePage {
  private readonly table: RunTable;
  /** Whether something has changed since the last poll began. */
  private isStale = false;
  private endPause: (() => void) | null = null;

  constructor(private readonly store: Store) {
    const refreshPage = (): void => this.refreshPage();
    document.title = `Throng console – ${store.location}`;
    getElement("store").textContent = `${store.location} · ${store.user}${store.is_read_only ? " (may only read)" : ""}`;
    getElement("message").children[1].addEventListener("click", () => showNotice("message", null));
    this.table = new RunTable(store, refreshPage);
    const dialog = new SubmissionDialog(refreshPage);
    Object.assign(getElement("new-run"), { disabled: store.is_read_only, onclick: () => dialog.openDialog() });
    document.addEventListener("visibilitychange", refreshPage);
  }

  /** A hidden tab asks the cluster nothing. */
  async runPollLoop(): Promise<never> {
    for (;;) {
      this.isStale = false;
      await this.pollServer();
      if (this.isStale) continue;
      await new Promise<void>((resolve) => {
        this.endPause = resolve;
        if (!document.hidden) setTimeout(resolve, POLL_INTERVAL_MS);
      });
    }
  }

  private refreshPage(): void {
    this.isStale = true;
    this.endPause?.();
  }

  private async pollServer(): Promise<void> {
    let outage: string | null = null;
    try {
      showJobs(await sendRequest<Job[]>("GET", "jobs"), () => this.refreshPage());
      const status = await sendRequest<Status>("GET", "status");
      updateChildren(getElement("warnings"), status.warnings, () => status.warnings.map((text) => makeElement("div", "notice", text)));
      showMachines(this.store, status);
      this.table.showRuns(status.runs);
    } catch (error) {
      // fetch throws TypeError when no server answers.
      outage = `The list is outdated: ${error instanceof TypeError ? "this console's `throng view` has stopped" : describeError(error)}`;
    }
    showNotice("outage", outage);
    document.body.classList.toggle("outdated", outage !== null);
  }
}

sendRequest<Store>("GET", "store")
  .then((store) => new ConsolePage(store).runPollLoop())
  .catch((error) => showNotice("outage", describeError(error)));
