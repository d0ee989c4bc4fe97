// What the console adds to the viewer's page: links to the other pages, and variants of the selected shape.

import { makeElement } from "../dom";
import type { ListedRun } from "../run_list";
import { addSelectionListener } from "../selection";
import { getReportUrl, sendRequest, type Store } from "./api";
import { showVariantForm } from "./variant_form";

function makeLink(text: string, href: string, target = ""): HTMLAnchorElement {
  const link = Object.assign(makeElement("a", "", text), { href, target });
  link.style.color = "#8ec5ff";
  return link;
}

export async function addViewerTools(entries: ListedRun[]): Promise<void> {
  const runIds = entries.filter(({ error }) => !error).map(({ id }) => id);
  const navigation = makeElement("nav", "row");
  const getRunText = (id: string): string => (runIds.length === 1 ? "this run" : `the ${id === runIds[0] ? "first" : "second"} run`);
  navigation.append(makeLink("All runs", "/console"), ...runIds.map((id) => makeLink(runIds.length === 1 ? "Report" : `Report of ${getRunText(id)}`, getReportUrl([id]), "_blank")));
  if (runIds.length === 2) navigation.append(makeLink("Comparison", getReportUrl(runIds), "_blank"));
  for (const { error } of entries.filter(({ error }) => error)) {
    const notice = makeElement("span", "missing-run", `A run cannot be shown: ${error}`);
    notice.style.cssText = "color: #ff9d8a; white-space: normal";
    navigation.append(notice);
  }
  document.body.prepend(navigation);
  if ((await sendRequest<Store>("GET", "store")).is_read_only) return;
  const hint = makeElement("span", "", "For a variant, click an exit, door, connector, road or service");
  hint.style.cssText = "flex: 1 1 0; overflow: hidden; text-align: right; color: #8a95a3";
  navigation.append(hint);
  addSelectionListener((selection) => selection && showVariantForm(selection, `Variant of ${getRunText(selection.runId)}`));
}
