"""examples/slurm against a real slurmctld, with one slurmd and one receiver in each host's network namespace."""

import subprocess

import pytest
from installation import run_command
from stream_gate_support import start_stream_with_gap
from stream_support import STREAM_NAME
from support import DATASET, generate_source, probe_gate

from tools.testbed.layout import SENDER_NAME
from tools.testbed.polling import wait_until
from tools.testbed.processes import REPOSITORY_ROOT, get_binary_path
from tools.testbed.spec import DataPath

EXAMPLE_DIRECTORY = REPOSITORY_ROOT / "examples/slurm"

# The daemons are reachable only inside the test's namespaces, so they need no authentication.
SLURM_CONFIG = """
ClusterName=test
SlurmctldHost=localhost({controller_address})
AuthType=auth/none
CredType=cred/none
MailProg=/bin/true
ProctrackType=proctrack/pgid
SchedulerParameters=batch_sched_delay=0,sched_interval=1
SlurmctldPidFile={directory}/slurmctld.pid
SlurmdPidFile={directory}/%n.pid
SlurmdSpoolDir={directory}/%n
StateSaveLocation={directory}/state
PartitionName=main Nodes=ALL Default=YES
"""

# Stands in for the installed program: the hosts share one file system, so each has its own data directory.
TREECAST_WRAPPER = """#!/bin/sh
[ -n "$SLURMD_NODENAME" ] || exec {binary} "$@"
subcommand=$1
shift
exec {binary} "$subcommand" --data-dir "{data_root}/$SLURMD_NODENAME" "$@"
"""


class Slurm:
    """A Slurm cluster whose controller and sync_features.py run on the sender's host."""

    def __init__(self, cluster, node_features=None):
        self.cluster = cluster
        self.node_features = node_features or ["ssd"] * len(cluster.receivers)
        self.directory = cluster.directory / "slurm"
        self.directory.mkdir()
        self._write_files()
        self._start_daemon(SENDER_NAME, "slurmctld", "-D")
        for receiver in cluster.receivers:
            self._start_daemon(receiver.name, "slurmd", "-D", "-N", receiver.name)
        command = [EXAMPLE_DIRECTORY / "sync_features.py", "--interval", 0.5]
        command += ["--roster", cluster.roster_path, "--key", cluster.key_directory / "receiver.key"]
        self.synchronizer = cluster.start_process("sync_features", [*self._build_wrapper(SENDER_NAME), *command])
        expected = f"idle {len(cluster.receivers)}"
        wait_until(lambda: self.run_client("sinfo", "--noheader", "--format=%t %D") == expected, "all nodes are idle")

    def _write_files(self):
        get_address = self.cluster.fabric.get_ip_address
        config = SLURM_CONFIG.format(controller_address=get_address(SENDER_NAME), directory=self.directory)
        for receiver, features in zip(self.cluster.receivers, self.node_features, strict=True):
            config += f"NodeName={receiver.name} NodeAddr={get_address(receiver.name)} Features={features}\n"
        (self.directory / "slurm.conf").write_text(config)
        # Cgroups are unused, but slurmd's detection of their version fails where /sys/fs/cgroup is not mounted.
        (self.directory / "cgroup.conf").write_text("CgroupPlugin=cgroup/v1\n")
        (self.directory / "treecast.toml").touch()
        wrapper = self.directory / "treecast"
        wrapper.write_text(TREECAST_WRAPPER.format(binary=get_binary_path(), data_root=self.cluster.directory / "data"))
        wrapper.chmod(0o755)

    def _build_wrapper(self, host):
        variables = [f"SLURM_CONF={self.directory}/slurm.conf", f"TREECAST_CONFIG={self.directory}/treecast.toml"]
        variables.append(f"PATH={self.directory}:/usr/sbin:/usr/bin")
        return [*self.cluster.fabric.get_command_prefix(host), "env", "-i", "--chdir", self.directory, *variables]

    def _start_daemon(self, host, *command):
        # The PID namespace ends the daemon's jobs together with it, and the shell, as its init, reaps orphans.
        isolation = ["unshare", "--pid", "--mount-proc", "--kill-child", "sh", "-c", '"$@"; exit', "init"]
        self.cluster.start_process(command[0], [*self._build_wrapper(host), *isolation, *command])

    def run_client(self, *command):
        return run_command(*self._build_wrapper(SENDER_NAME), *command).strip()

    def push_version(self, source, version, expected_exit_code=0):
        options = ["--version", version, "--eject-after", "5s"]
        self.cluster.start_send(source, DATASET, *options).wait_for_report(expected_exit_code)

    def submit_job(self, source, version, *options, stream=None):
        """The job compares its node's copy with `source` and prints the node's name."""
        command = ["sh", "-c", 'diff -r "$TREECAST_PATH" "$0" && echo "$SLURMD_NODENAME"', source]
        options += ("--parsable", "--output=%j.out", f"--error={self.cluster.log_directory}/job-%j.log")
        script = [EXAMPLE_DIRECTORY / "submit_job.sh", *(["--stream", stream] if stream else [])]
        return self.run_client(*script, DATASET, version, *options, "--", *command)

    def get_job_state(self, job_id):
        return self.run_client("squeue", "--noheader", "--states=all", "--jobs", job_id, "--format=%T %r")

    def wait_for_job(self, job_id):
        """Returns the nodes on which the job found a correct copy."""
        wait_until(lambda: self.get_job_state(job_id).startswith("COMPLETED"), f"job {job_id} is complete")
        return sorted((self.directory / f"{job_id}.out").read_text().split())

    def wait_for_features(self, *versions):
        expected = ",".join(["ssd", *(f"{DATASET}@{version}" for version in versions)])
        wait_until(lambda: self.run_client("sinfo", "--noheader", "--format=%b") == expected, f"nodes have {expected}")


@pytest.fixture
def slurm(start_cluster):
    return Slurm(start_cluster(data_path=DataPath.MULTICAST))


def test_job_starts_only_on_nodes_that_hold_its_version(slurm):
    cluster = slurm.cluster
    names = [receiver.name for receiver in cluster.receivers]
    late_receiver = cluster.receivers[0]  # Slurm would choose this node first.
    slurm.push_version(generate_source(cluster), "v1")
    source = generate_source(cluster, seed=2)
    two_node_job = slurm.submit_job(source, "v2", "--nodes=2", "--constraint=ssd")
    three_node_job = slurm.submit_job(source, "v2", "--nodes=3")
    slurm.wait_for_features("v1")
    assert slurm.get_job_state(two_node_job) == "PENDING JobHeldUser"

    late_receiver.kill()
    slurm.push_version(source, "v2", expected_exit_code=3)
    assert slurm.wait_for_job(two_node_job) == names[1:]
    wait_until(lambda: slurm.get_job_state(three_node_job) == "PENDING BadConstraints", "Slurm holds the larger job")

    late_receiver.start()
    assert slurm.wait_for_job(three_node_job) == names


def test_job_that_needs_the_stream_avoids_a_node_with_a_gap_or_without_a_receiver(start_cluster):
    cluster = start_cluster(data_path=DataPath.MULTICAST, receiver_options=("--stream-spool", "2MB"))
    names = [receiver.name for receiver in cluster.receivers]
    start_stream_with_gap(cluster)  # At the node that Slurm would choose first.
    slurm = Slurm(cluster)
    source = cluster.directory / "source1"
    assert slurm.wait_for_job(slurm.submit_job(source, "v1", "--nodes=2", stream=STREAM_NAME)) == names[1:]
    assert slurm.wait_for_job(slurm.submit_job(source, "v1", "--nodes=3")) == names

    cluster.receivers[1].kill()
    command = ["sinfo", "--noheader", "--format=%b", "--nodes", names[1]]
    wait_until(lambda: slurm.run_client(*command) == f"ssd,{DATASET}@v1", "the node has lost the stream's feature")
    assert slurm.wait_for_job(slurm.submit_job(source, "v1", stream=STREAM_NAME)) == names[2:]


def test_features_follow_clean_up_and_return_after_reconfiguration(slurm):
    for seed in 1, 2, 3:
        source = generate_source(slurm.cluster, seed=seed)
        slurm.push_version(source, f"v{seed}")
    slurm.wait_for_features("v2", "v3")

    update_count = slurm.synchronizer.read_log().count("update NodeName")
    slurm.run_client("scontrol", "reconfigure")
    wait_until(lambda: slurm.synchronizer.read_log().count("update NodeName") > update_count, "features are restored")
    slurm.wait_for_features("v2", "v3")
    assert len(slurm.wait_for_job(slurm.submit_job(source, "v3", "--nodes=3"))) == 3
    assert slurm.synchronizer.read_log().count("update NodeName") == update_count + 1


def test_revocation_and_retirement_remove_features(slurm):
    for seed in 1, 2:
        slurm.push_version(generate_source(slurm.cluster, seed=seed), f"v{seed}")
    slurm.wait_for_features("v1", "v2")
    options = ["--dataset", DATASET]
    slurm.cluster.start_sender(DATASET, ["revoke", "--version", "v1", *options]).wait_for_report()
    slurm.wait_for_features("v2")
    slurm.cluster.start_sender(DATASET, ["retire", *options]).wait_for_report()
    slurm.wait_for_features()


def test_features_match_the_gates_after_rollbacks_canaries_and_another_senders_runs(slurm):
    cluster = slurm.cluster
    versions = ["v1", "v2", "v3", "v4"]
    sources = {version: generate_source(cluster, seed=seed) for seed, version in enumerate(versions)}
    only_first = ["--only", f"name={cluster.receivers[0].name}"]

    def are_features_correct(receiver):
        expected = ["ssd", *(f"{DATASET}@{version}" for version in versions if probe_gate(receiver, version) == 0)]
        return slurm.run_client("sinfo", "--noheader", "--format=%b", "--nodes", receiver.name) == ",".join(expected)

    for state_name, arguments in [
        ("state", ["send", sources["v1"], "--version", "v1"]),
        ("state", ["send", sources["v2"], "--version", "v2"]),
        ("other-state", ["rollback", "--version", "v1"]),
        ("other-state", ["revoke", "--version", "v2"]),
        ("state", ["send", sources["v3"], "--version", "v3", *only_first]),
        ("state", ["send", sources["v4"], "--version", "v4", *only_first]),
        ("other-state", ["retire"]),
    ]:
        arguments += ["--dataset", DATASET]
        cluster.start_sender(DATASET, arguments, state_directory=cluster.directory / state_name).wait_for_report()
        wait_until(lambda: all(map(are_features_correct, cluster.receivers)), f"features follow {arguments}")


def test_node_with_a_stopped_receiver_keeps_its_features_except_revoked_ones(slurm):
    for seed in 1, 2:
        slurm.push_version(generate_source(slurm.cluster, seed=seed), f"v{seed}")
    slurm.wait_for_features("v1", "v2")
    slurm.cluster.receivers[-1].kill()
    arguments = ["revoke", "--dataset", DATASET, "--version", "v1", "--eject-after", "5s"]
    slurm.cluster.start_sender(DATASET, arguments).wait_for_report(3)
    slurm.wait_for_features("v2")


def test_job_array_is_released_and_other_held_jobs_stay_held(slurm):
    source = generate_source(slurm.cluster)
    other_job = slurm.run_client("sbatch", "--parsable", "--hold", "--comment", "two\nlines\t|", "--wrap", "true")
    array_job = slurm.submit_job(source, "v1", "--array=1-4")
    slurm.push_version(source, "v1")
    wait_until(lambda: slurm.get_job_state(array_job).count("COMPLETED") == 4, "all tasks are complete")
    assert slurm.get_job_state(other_job) == "PENDING JobHeldUser"


def test_constraints_keep_their_meaning(start_cluster):
    features = ["rack1,gpu", "rack1,gpu", "rack2", "rack2,gpu", "rack3,gpu", "rack3,gpu"]
    slurm = Slurm(start_cluster(len(features), data_path=DataPath.MULTICAST), features)
    receivers = slurm.cluster.receivers
    source = generate_source(slurm.cluster)
    expected_indexes = {
        "[rack1|rack2]": [2, 3],
        "gpu&[rack1|rack2|rack3]": [4, 5],
        "[rack1|rack2|rack3]&gpu": [4, 5],
        "(rack1|rack2)&gpu": [1, 3],
        "rack1|(rack2&gpu)": [1, 3],
        "rack1|rack3": [1, 4, 5],
        "rack2,gpu": [3],
    }
    jobs = {
        constraint: slurm.submit_job(source, "v1", f"--nodes={len(indexes)}", "-C", constraint)
        for constraint, indexes in expected_indexes.items()
    }
    receivers[0].kill()
    slurm.push_version(source, "v1", expected_exit_code=3)
    for constraint, indexes in expected_indexes.items():
        assert slurm.wait_for_job(jobs[constraint]) == [receivers[index].name for index in indexes], constraint


@pytest.mark.parametrize(
    "options",
    ["-C gpu*1", "-Cgpu*1", "-vC gpu*1", "--constraint=[a*1&b*1]", "--constr [(a&b)|c]", "-C ((a|b)&c)|d", ""]
    + ["--prefer=gpu", "--hold", "--comment=x", "-N1 : -N2"],
)
def test_option_whose_meaning_would_change_is_refused_before_submission(tmp_path, options):
    (tmp_path / "sbatch").symlink_to("/bin/true")
    environment = {"PATH": str(tmp_path), "SBATCH_CONSTRAINT": "" if options else "gpu*1"}
    command = [EXAMPLE_DIRECTORY / "submit_job.sh", DATASET, "v1", *options.split(), "--", "true"]
    result = subprocess.run(command, env=environment, capture_output=True, text=True)
    assert result.returncode == 2 and "is not supported" in result.stderr


def test_job_gets_its_arguments_unchanged(slurm):
    slurm.push_version(generate_source(slurm.cluster), "v1")
    arguments = [DATASET, "v1", "--parsable", "--output=%j.out", "--", "printf", "<%s>", "a", ":", "", "_b"]
    job_id = slurm.run_client(EXAMPLE_DIRECTORY / "submit_job.sh", *arguments)
    assert slurm.wait_for_job(job_id) == ["<a><:><><_b>"]


def test_failed_release_is_repeated(slurm):
    wrapper = slurm.directory / "scontrol"
    wrapper.write_text('#!/bin/sh\n[ "$1" != release ] && exec /usr/bin/scontrol "$@"\nrm "$0"\nexit 1\n')
    wrapper.chmod(0o755)
    source = generate_source(slurm.cluster)
    job_id = slurm.submit_job(source, "v1")
    slurm.push_version(source, "v1")
    assert len(slurm.wait_for_job(job_id)) == 1 and not wrapper.exists()
