// The dialog that uploads a scenario and starts its run.

import { describeError, getElement } from "../dom";
import { formatQuantity } from "../format";
import { sendRequest, waitForRun } from "./api";
import { formatBytes } from "./elements";
import { listChosenFiles, listDroppedFiles, listScenarioPaths, type ScenarioFile, selectInputFiles } from "./scenario_files";

export class SubmissionDialog {
  private readonly dialog = getElement<HTMLDialogElement>("submission");
  private readonly scenarioPicker = getElement<HTMLSelectElement>("scenario");
  private readonly message = getElement<HTMLElement>("submission-message");
  private files: ScenarioFile[] = [];
  /** Closing the dialog ends an upload. A submitted job goes on, and the page shows it. */
  private controller = new AbortController();

  /** `onChange` is called when a run may have been added. */
  constructor(onChange: () => void) {
    for (const id of ["files", "directory"]) {
      const input = getElement(id);
      getElement(`choose-${id}`).onclick = () => input.click();
      input.onchange = () => {
        const files = listChosenFiles(input);
        // Choosing the same files again, after an edit, must be a change.
        input.value = "";
        this.reportErrors(this.setFiles(files));
      };
    }
    document.ondragover = (event) => event.preventDefault();
    document.ondrop = (event) => {
      event.preventDefault();
      if (!event.dataTransfer?.types.includes("Files") || getElement("new-run").disabled) return;
      this.openDialog();
      this.reportErrors(listDroppedFiles(event.dataTransfer).then((files) => this.setFiles(files)));
    };
    getElement("close-submission").onclick = () => this.dialog.close();
    this.dialog.onclose = () => {
      this.controller.abort();
      onChange();
    };
    this.dialog.onsubmit = async (event) => {
      event.preventDefault();
      getElement("submit").disabled = true;
      await this.reportErrors(this.submitScenario());
      getElement("submit").disabled = false;
      this.showFiles();
    };
  }

  openDialog(): void {
    this.message.textContent = "";
    if (!this.dialog.open) this.dialog.showModal();
  }

  private async reportErrors(task: Promise<void>): Promise<void> {
    this.message.textContent = "";
    try {
      await task;
    } catch (error) {
      const text = describeError(error);
      const isFileMissing = /No such file|outside the uploaded files/.test(text);
      if (this.dialog.open) this.message.textContent = isFileMissing ? `${text}\nChoose the directory that has the scenario and all files that it names, by relative paths.` : text;
    }
  }

  private async setFiles(files: ScenarioFile[]): Promise<void> {
    const inputFiles = selectInputFiles(files);
    const paths = await listScenarioPaths(inputFiles);
    const previousPath = this.scenarioPicker.value;
    this.files = inputFiles;
    this.scenarioPicker.replaceChildren(...paths.map((path) => new Option(path, path, false, path === previousPath)));
    this.showFiles();
    if (paths.length === 0) throw new Error("none of these files is a scenario, which ends in .yaml, .yml or .json");
  }

  private showFiles(): void {
    const size = this.files.reduce((sum, { file }) => sum + file.size, 0);
    getElement("upload").textContent = `${formatQuantity(this.files.length, "file")}, ${formatBytes(size)}`;
  }

  private async uploadFiles(files: ScenarioFile[], signal: AbortSignal): Promise<number> {
    const { upload } = await sendRequest<{ upload: number }>("POST", "uploads", { files: files.map(({ path, file }) => ({ path, size: file.size })) }, signal);
    for (const [index, { path, file }] of files.entries()) {
      getElement("upload").textContent = `Sending ${path} (${index + 1} of ${files.length})…`;
      // A browser refuses to read a file that has changed since it was chosen, and fetch would not tell why.
      await file.slice(0, 1).arrayBuffer().catch(() => Promise.reject(new Error(`${path} has changed since it was chosen; choose the files again`)));
      await sendRequest("PUT", `uploads/${upload}/${index}`, file, signal);
    }
    return upload;
  }

  private async submitScenario(): Promise<void> {
    const { signal } = (this.controller = new AbortController());
    const fields = Object.fromEntries(["name", "seed", "variant"].map((id) => [id, getElement(id).value.trim()]));
    const scenario = this.scenarioPicker.value;
    const upload = await this.uploadFiles(this.files, signal);
    const { job } = await sendRequest<{ job: number }>("POST", "runs", { upload, scenario, ...fields }, signal);
    getElement("upload").textContent = "Compiling the scenario; this goes on if you close the dialog…";
    await waitForRun(job, signal);
    getElement("name").value = "";
    this.dialog.close();
  }
}
