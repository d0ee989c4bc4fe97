# X4: a fork listed closures and openings that it had dropped

- **Found by** the determinism and clients testers (models).
- **Symptom.** A fork's `--close` overrode its parent's later `--open`, but the report still listed that opening. A whole run with the
  listed options differed from the fork.
- **Cause.** `add_event` removed overridden events from `RunDefinition::events`, and not from `added_closures` and `added_openings`.
- **Fix.** It removes them from both. Stored definitions keep their lists.
- **Test.** `AddedEvents.OverriddenEventsAreNotListed`.
