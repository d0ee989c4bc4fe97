"""The model version that the build derives from the sources of the rules."""

import subprocess
from pathlib import Path

SCRIPT = Path(__file__).resolve().parents[2] / "cmake/write_source_hash.cmake"


def compute_version(directory, *texts):
    sources = [directory / f"{index}.cpp" for index in range(len(texts))]
    for source, text in zip(sources, texts, strict=True):
        source.write_text(text, newline="")
    output = directory / "version.cpp"
    definitions = ["-DNAME=kVersion", f"-DSOURCES={';'.join(map(str, sources))}", f"-DOUTPUT={output}"]
    subprocess.run(["cmake", *definitions, "-P", SCRIPT], check=True)
    return output.read_text()


def test_the_version_changes_with_code_and_not_with_comments_or_layout(tmp_path):
    version = compute_version(tmp_path, "int a[2];\nint b = 1;\n", "int c;\n")
    assert (
        compute_version(tmp_path, "// Note.\nint a[2];\r\n  /// B.\n  int b =\n 1;\n", "int c;\n") == version
    )
    assert compute_version(tmp_path, "int a[2];\nint b = 2;\n", "int c;\n") != version
    assert compute_version(tmp_path, "int a[2];\nint b = 1;\n", "int d;\n") != version
