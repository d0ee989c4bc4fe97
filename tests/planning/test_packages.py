import os
import subprocess

import pytest
from throng_cli import THRONG_BINARY


@pytest.mark.parametrize(
    ("generator", "unpack_command"),
    [("TGZ", "tar xf *.tar.gz --one-top-level=root --strip-components 1"), ("DEB", "dpkg-deb -x *.deb root")],
)
def test_package_runs_the_demo_outside_the_checkout(tmp_path, generator, unpack_command):
    configuration = THRONG_BINARY.with_name("CPackConfig.cmake")
    subprocess.run(["cpack", "-G", generator, "--config", configuration, "-B", tmp_path], check=True)
    subprocess.run(unpack_command, shell=True, cwd=tmp_path, check=True)
    (demo,) = (tmp_path / "root").rglob("throng-demo")
    is_self_contained = generator == "TGZ"
    assert demo.with_name("etcd").exists() == is_self_contained
    libraries = subprocess.check_output(["ldd", demo.with_name("throng")], text=True)
    assert (f"{demo.parent}/../lib/libgeos" in libraries) == is_self_contained
    (notice_directory,) = (tmp_path / "root").rglob("notices")
    notices = {path.stem for path in notice_directory.glob("*.txt") if path.stat().st_size > 0}
    assert {"libjs-three", "libosmium2-dev"} <= notices
    assert ({"etcd-server", "libgeos-c1v5", "libjemalloc2"} <= notices) == is_self_contained

    environment = os.environ | {"PATH": "/usr/bin:/bin"}
    output = subprocess.check_output([demo], cwd=tmp_path, env=environment, text=True)
    assert "The runs first differ at tick" in output
    assert len(list(tmp_path.glob("output/demo-*/comparison.html"))) == 1
