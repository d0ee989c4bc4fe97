"""Calls of the `throng` executable, and their errors."""

import os
import subprocess
from collections.abc import Iterable


class ThrongError(Exception):
    """A command or a request failed."""


class InputError(ThrongError):
    """An argument or the scenario is invalid, or a tick is past the end of a finished run."""


class UnavailableError(ThrongError):
    """The tick is not committed yet, or the cluster is recovering; a later call may succeed."""


def make_error(exit_status: int, standard_error: str) -> ThrongError:
    message = standard_error.partition("error: ")[2] or standard_error
    return {2: InputError, 3: UnavailableError}.get(exit_status, ThrongError)(message.strip())


def make_command(name: str, arguments: Iterable[object], /, **options: object) -> list[str]:
    """An option that is None or False is omitted, True is a flag, and a list repeats it."""
    command = [os.environ.get("THRONG_BINARY", "throng"), *name.split()]
    for option, values in options.items():
        flag = "--" + option.replace("_", "-")
        for value in values if isinstance(values, list | tuple) else [values]:
            if value is not None and value is not False:
                command.append(flag if value is True else f"{flag}={value}")
    # A relative path must not read as an option.
    return command + [f"./{text}" if text.startswith("-") else text for text in map(str, arguments)]


def run_command(name: str, /, *arguments: object, **options: object) -> str:
    """Returns the command's standard output."""
    command, pipe = make_command(name, arguments, **options), subprocess.PIPE
    with subprocess.Popen(command, stdout=pipe, stderr=pipe, encoding="utf-8") as process:
        try:
            standard_output, standard_error = process.communicate()
        except BaseException:
            # A kill would skip the command's cleanup, such as the deletion of a study's runs.
            process.terminate()
            process.communicate()
            raise
    if process.returncode != 0:
        raise make_error(process.returncode, standard_error)
    return standard_output
