"""The fault runner's main scenarios with the pull engine, on both kinds of connection."""

import pytest

from support import skip_if_unavailable
from tools.faults.scenarios import SCENARIOS
from tools.faults.trial import Variant
from tools.testbed.spec import DataPath


@pytest.mark.parametrize("engine", ["datagram", "tcp"])
@pytest.mark.parametrize("name", ["uneven-directory", "head-crash", "random-faults", "stream-head-crash-short-buffer"])
def test_scenario_by_relay(name, engine, tmp_path, monkeypatch):
    data_path = DataPath.NAMESPACE_RELAY if engine == "tcp" else DataPath.RELAY
    skip_if_unavailable(data_path)
    monkeypatch.setenv("TREECAST_ENGINE", engine)
    findings = SCENARIOS[name].run_trial(Variant(data_path, "striped", is_small=True, saved_log_directory=tmp_path))
    assert not findings.violations, "\n".join([*findings.violations, f"logs are in {tmp_path}"])
