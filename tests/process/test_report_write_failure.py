"""The verdict does not depend on writing --report."""

from support import DATASET, build_preload_wrapper, generate_source


def test_failed_report_write_keeps_the_verdict(cluster, system_call_faults):
    error_directory = cluster.directory / "errors"
    error_directory.mkdir()
    cluster.receivers[0].process.pause()
    wrapper = build_preload_wrapper(system_call_faults, FAULT_PENDING_ERRORS=error_directory)
    sender = cluster.start_sender(DATASET, ["send", generate_source(cluster), "--dataset", DATASET], wrapper=wrapper)
    (error_directory / f".{sender.report_path.name}.tmp").touch()
    sender.report_path.write_text("the previous night's report")
    cluster.receivers[0].process.resume()
    assert sender.wait_for_exit(60) == 0
    assert "delivered" in sender.read_output() and "cannot write --report" in sender.read_log()
    assert not sender.report_path.exists()
