"""The model version must change with every file that the step compiles or links."""

import os
import re
import subprocess
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[2]
SOURCE_DIRECTORY = REPOSITORY / "src"
BUILD_DIRECTORY = Path(os.environ.get("THRONG_BINARY", REPOSITORY / "build/throng")).parent


def list_hashed_files() -> set[Path]:
    command = ["ninja", "-t", "query", "src/model/kModelVersion.cpp"]
    lines = subprocess.check_output(command, cwd=BUILD_DIRECTORY, text=True).splitlines()
    paths = {(BUILD_DIRECTORY / line.strip()).resolve() for line in lines}
    return {path for path in paths if path.is_relative_to(SOURCE_DIRECTORY)}


def compute_version(directory: Path, text: str) -> str:
    source, output = directory / "source.h", directory / "version.cpp"
    source.write_text(text)
    script = REPOSITORY / "cmake/write_source_hash.cmake"
    subprocess.run(
        ["cmake", "-DNAME=k", f"-DSOURCES={source}", f"-DOUTPUT={output}", "-P", script], check=True
    )
    return output.read_text()


def test_every_included_header_and_its_source_file_is_hashed() -> None:
    hashed_files = list_hashed_files()
    expected_files = {
        path for path in (SOURCE_DIRECTORY / "model").rglob("*") if path.suffix in (".h", ".cpp")
    }
    for path in hashed_files:
        for name in re.findall(r'#include "(.+)"', path.read_text()):
            header = SOURCE_DIRECTORY / name
            expected_files |= set(filter(Path.exists, [header, header.with_suffix(".cpp")]))
    assert SOURCE_DIRECTORY / "spatial/plane_geometry.h" in expected_files
    assert expected_files - hashed_files == set()


def test_code_changes_the_version_and_a_comment_does_not(tmp_path: Path) -> None:
    version = compute_version(tmp_path, "int a = 1;\nint b = 2;\n")
    assert compute_version(tmp_path, "int a = 1;\n// A comment.\n  int b = 2;\n") == version
    assert compute_version(tmp_path, "int a = 1;\nint b = 3;\n") != version
