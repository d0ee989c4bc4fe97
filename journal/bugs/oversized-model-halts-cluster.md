# A run whose model exceeded the nodes' memory never failed, and halted other runs

- **Found by:** the core tester (a model).
- **How it showed:** With a memory limit on all nodes, five of six were quarantined, a healthy run committed nothing for 34 s, and the large run
  stayed `running`.
- **Cause:** A node that could not prepare a generation was only quarantined. No generation failed, so the run kept taking other runs' nodes.
- **Fix:** A node's answer tells an error of the model's construction from other errors. If all allocated nodes of a run that has never started have
  answered, and fewer than two hosts have the model, the generation fails as for an error of a step.
- **Rejected:** Failing the generation at the first such answer, or for a run that has started. Three small nodes, or a passing lack of memory,
  would end a healthy run.
- **Second fix:** A started run whose model then fitted on no node kept quarantining nodes. Errors of a run now exclude the node from that run only
  ([run-exclusions.md](../run-exclusions.md)).
- **Test:** `ModelErrorTest`.
