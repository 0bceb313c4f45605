"""Job arrays whose tasks a user changes while they wait for their version."""

import pytest

from support import generate_source
from test_slurm import Slurm
from tools.testbed.polling import wait_until
from tools.testbed.spec import DataPath


@pytest.mark.parametrize("cancels_task", [False, True])
def test_array_with_an_updated_task_is_released(start_cluster, cancels_task):
    slurm = Slurm(start_cluster(data_path=DataPath.MULTICAST))
    source = generate_source(slurm.cluster)
    array_job = slurm.submit_job(source, "v1", "--array=1-3")
    slurm.run_client("scontrol", "update", f"JobId={array_job}_2", "TimeLimit=5")  # Gives the task its own record.
    if cancels_task:
        slurm.run_client("scancel", f"{array_job}_2")
    slurm.push_version(source, "v1")

    # Each of these jobs is released by another batch of sync_features.py.
    for _ in range(3):
        job_id = slurm.submit_job(source, "v1")
        wait_until(lambda: "JobHeldUser" not in slurm.get_job_state(job_id), f"job {job_id} is released")
    assert "PENDING JobHeldUser" not in slurm.get_job_state(array_job)
