"""Runs the commands of docs/tutorial.md. With THRONG_UPDATE_TUTORIAL=1, rewrites their output there."""

import os
import re
import shlex
from pathlib import Path

from throng_cli import run_throng

TUTORIAL_PATH = Path(__file__).resolve().parents[2] / "docs/tutorial.md"


def run_console_block(block: re.Match[str]) -> str:
    commands = re.findall(r"^\$ throng (.*)", block[1], re.MULTILINE)
    transcript = "".join(f"$ throng {command}\n{run_throng(*shlex.split(command))}" for command in commands)
    return f"```console\n{transcript}```"


def test_each_command_prints_what_the_tutorial_shows(tmp_path, monkeypatch):
    text = TUTORIAL_PATH.read_text()
    monkeypatch.chdir(tmp_path)
    Path("hall.yaml").write_text(re.search(r"```yaml\n(.*?)```", text, re.DOTALL)[1])
    actual_text = re.sub(r"```console\n(.*?)```", run_console_block, text, flags=re.DOTALL)
    if os.environ.get("THRONG_UPDATE_TUTORIAL") == "1":
        TUTORIAL_PATH.write_text(actual_text)
    assert actual_text == text
    assert Path("study/study.html").exists()
