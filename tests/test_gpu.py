"""The GPU back end without a GPU: its PTX and SPIR-V are those of its sources, and a gateway's answers on the emulator are the CPU's."""

import importlib.util
import subprocess
import sys
from pathlib import Path

import pytest
from harness import ENVIRONMENT, RELAY, TARGET

SCRIPTS = Path(__file__).parent.parent / "scripts"


@pytest.mark.skipif(not importlib.util.find_spec("nvidia"), reason="this compiler of NVIDIA's exists only for x86-64")
def test_the_ptx_is_not_stale():
    subprocess.run([sys.executable, SCRIPTS / "build-ptx", "--check"], check=True)


def test_the_spirv_is_not_stale():
    subprocess.run([sys.executable, SCRIPTS / "build-spirv", "--check"], check=True)


def test_a_gateway_s_answers_outlive_each_device_and_follow_ups_reuse_the_gpu_s_pages(tmp_path):
    (tmp_path / "libcuda.so.1").symlink_to(TARGET.resolve() / "debug/deps/librelay_emulator.so")
    command = [sys.executable, SCRIPTS / "check-gpu.py", "tiny", "failover", "--relay", RELAY, "--folder", tmp_path]
    said = subprocess.check_output(command, env={**ENVIRONMENT, "LD_LIBRARY_PATH": str(tmp_path)}, text=True, timeout=300)
    assert (said.count("is on Emulated GPU"), said.count("as on the CPU")) == (2, 5)
