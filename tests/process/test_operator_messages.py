"""Status and error messages name the cause that an operator can act on."""

import signal

from support import DATASET, MB, generate_source

from tools.testbed.nodes import run_treecast
from tools.testbed.polling import wait_until
from tools.testbed.spec import DataPath


def start_running_stream(cluster, *options):
    sender, sender_input = cluster.start_stream("updates", *options)
    sender_input.write(b"record\n")
    wait_until(lambda: sender.get_status().get("confirmed_offset") == 7, "the record is confirmed")
    return sender


def test_status_names_the_site_cap_that_slows_a_push(start_cluster):
    cluster = start_cluster(4, site_count=2, rack_size=2, data_path=DataPath.LOOPBACK)
    sender = cluster.start_send(generate_source(cluster, 30 * MB), DATASET, "--max-site-rate", "8mbit")

    wait_until(lambda: sender.get_status().get("limit", {}).get("cause") == "max_site_rate", "the cap is the limit")

    assert sender.get_status()["limit"]["description"] == "--max-site-rate"


def test_reload_names_the_changed_settings_that_it_does_not_apply(start_cluster):
    cluster = start_cluster(1, data_path=DataPath.LOOPBACK)
    config_path = cluster.directory / "sender.toml"
    config_path.write_text("max-rate = '80mbit'\nttl = 3\ndscp = 1\n[stream]\nstripes = 4\n")
    sender = start_running_stream(cluster, "--config", config_path, "--dscp", "2")

    def run_reload(config):
        config_path.write_text(config)
        return run_treecast("reload", "updates", "--stream", "--state-dir", sender.state_directory)

    def reload_with(config):
        result = run_reload(config)
        assert result.returncode == 0, result.stderr
        return result.stdout.removeprefix("1 members: 0 added, 0 removed, 0 moved")

    # The command line and the section override the first two, and the third belongs to another command.
    overridden = "dscp = 3\nstripes = 2\nkeep-versions = 5\n"
    assert reload_with(overridden + "MAX_RATE = '80mbit'\n[stream]\nstripes = 4\nttl = 3\n") == "\n"
    expected_warning = "changed, but not applied before a restart: eject-after, ttl"
    reply = reload_with("max-rate = '8mbit'\neject-after = '9s'\nstripes = 4\n")
    assert reply == f"; the rates are now max-rate 8mbit; {expected_warning}\n"
    assert expected_warning in sender.read_log()
    refusal = run_reload("max-rates = '8mbit'\n")
    assert refusal.returncode == 2 and "line 1: unknown key 'max-rates'" in refusal.stderr


def test_sighup_of_a_receiver_names_the_changed_settings(create_cluster):
    cluster = create_cluster(1, data_path=DataPath.LOOPBACK)
    receiver, config_path = cluster.receivers[0], cluster.directory / "receiver.toml"
    config_path.write_text("keep-versions = 3\n")
    receiver.start("--config", config_path)
    receiver.wait_until_ready()
    config_path.write_text("keep-versions = 4\n")

    receiver.process.send_signal(signal.SIGHUP)

    wait_until(lambda: "before a restart: keep-versions" in receiver.process.read_log(), "the setting is named")


def test_stream_that_sigterm_stopped_is_not_shown_as_failed(start_cluster):
    cluster = start_cluster(1, data_path=DataPath.LOOPBACK)
    sender = start_running_stream(cluster)

    sender.terminate()

    (status,) = sender.read_stored_status()["transfers"]
    assert (status["state"], status["spooled_offset"]) == ("interrupted", 7)
    assert "stream updates: interrupted" in run_treecast("status", "--state-dir", sender.state_directory).stdout
    receiver = cluster.receivers[0]
    wait_until(lambda: receiver.get_transfer("updates")["state"] == "lost_contact", "the receiver awaits a resume")


def test_wait_says_that_a_name_is_a_stream(start_cluster):
    cluster = start_cluster(1, data_path=DataPath.LOOPBACK)
    start_running_stream(cluster)

    result = cluster.receivers[0].run_command("wait", "updates", "--any-version", "--timeout", "0s")

    assert result.returncode == 1
    assert "updates is a stream" in result.stderr and "`treecast tail updates`" in result.stderr
