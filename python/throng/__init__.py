"""Starts, forks and reads Throng runs, through the `throng` executable on PATH or in THRONG_BINARY."""

from throng._command import InputError, ThrongError, UnavailableError
from throng._run import AGENT_DTYPE, Run, list_runs, run_scenario, run_study, submit_scenario

__all__ = [
    "AGENT_DTYPE",
    "InputError",
    "Run",
    "ThrongError",
    "UnavailableError",
    "list_runs",
    "run_scenario",
    "run_study",
    "submit_scenario",
]
