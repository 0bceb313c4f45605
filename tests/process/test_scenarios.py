"""The fault runner's scenarios at their small size."""

import pytest

from support import skip_if_unavailable
from tools.faults.scenarios import SCENARIOS
from tools.faults.scenarios.delivery import GENOMICS_DIRECTORY
from tools.faults.trial import Variant
from tools.testbed.spec import DataPath

SCENARIOS_IN_EVERY_VARIANT = {"uneven-directory", "head-crash", "random-faults", "stream-head-crash-short-buffer"}


def list_variants():
    """Every scenario runs on one group path and both relay paths; some also on IP multicast and the classic tree.

    Unicast uses datagram connections in the fan-out layer, and TCP between namespaces.
    """
    for name, scenario in SCENARIOS.items():
        marks = [pytest.mark.slow] if name == "month" else []
        main_paths = dict.fromkeys([*scenario.data_paths[:2], scenario.data_paths[-1]])
        yield from (pytest.param(name, data_path, "striped", marks=marks) for data_path in main_paths)
        if name in SCENARIOS_IN_EVERY_VARIANT:
            yield from ((name, data_path, "striped") for data_path in scenario.data_paths[2:-1])
            yield from ((name, data_path, "classic") for data_path in (DataPath.FANOUT, DataPath.RELAY))


@pytest.mark.parametrize(("name", "data_path", "tree_shape"), list_variants())
def test_scenario(name, data_path, tree_shape, tmp_path):
    skip_if_unavailable(data_path)
    if name == "genomics-data" and not GENOMICS_DIRECTORY.is_dir():
        pytest.skip(f"{GENOMICS_DIRECTORY} of the package bowtie2-examples does not exist")
    findings = SCENARIOS[name].run_trial(Variant(data_path, tree_shape, is_small=True, saved_log_directory=tmp_path))
    assert not findings.violations, "\n".join([*findings.violations, f"logs are in {tmp_path}"])
