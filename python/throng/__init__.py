"""Starts, forks and reads Throng runs, through the `throng` executable on PATH or in THRONG_BINARY."""

from throng._command import InputError, ThrongError, UnavailableError
from throng._run import AGENT_DTYPE, Run, run_scenario, submit_scenario

__all__ = [
    "AGENT_DTYPE",
    "InputError",
    "Run",
    "ThrongError",
    "UnavailableError",
    "run_scenario",
    "submit_scenario",
]
