"""Symbolic links in a source, --copy-links and --exclude."""

import os
import random
import shutil
import subprocess

import pytest
from support import DATASET, push_dataset

from tools.testbed.datasets import hash_files, write_seeded_file
from tools.testbed.spec import DataPath

NAMES = ["a", "b", "ab", "a.tmp", ".a", "B", "a b", "a,b", "[a]", "*", "a\\b", "é"]
GLOBS = [*NAMES, "*", "*", "**", "***", "a*", "*b", "a**", "**b", "?", "??", "[a,b]", "[!a]", "[]a]", "[[:upper:]]"]
GLOBS += ["[a-c]*", "\\*", "\\[a]", "*.tmp"]


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(1, data_path=DataPath.LOOPBACK)


def list_entries(directory):
    output = subprocess.run(["find", f"{directory}/", "-printf", r"%y %P %l\n"], check=True, capture_output=True).stdout
    return sorted(output.splitlines()), hash_files(directory)


def test_link_that_returns_into_the_source_works_in_the_copy(cluster):
    source = cluster.directory / "source"
    write_seeded_file(source / "genome.fa", 1000, seed=1)
    (source / "bwa").mkdir()
    (cluster.directory / "alias").symlink_to("source")
    targets = {
        "absolute": (source / "genome.fa", "../genome.fa"),
        "through-alias": (cluster.directory / "alias/genome.fa", "../genome.fa"),
        "through-parent": ("../../source/genome.fa", "../genome.fa"),
        "through-link": ("absolute", "absolute"),
        "root": (source, ".."),
        "dangling": (source / "bwa/missing", "missing"),
    }
    for name, (target, _) in targets.items():
        (source / "bwa" / name).symlink_to(target)
    push_dataset(cluster, cluster.directory / "alias")
    copy = cluster.receivers[0].get_current_directory(DATASET) / "bwa"
    for name, (_, expected_target) in targets.items():
        assert os.readlink(copy / name) == expected_target
    assert (copy / "through-link").read_bytes() == (source / "genome.fa").read_bytes()


def test_all_escaping_links_are_listed_and_copy_links_sends_their_referents(cluster):
    source = cluster.directory / "source"
    write_seeded_file(source / "inside", 10, seed=1)
    outside = write_seeded_file(cluster.directory / "outside/data", 1000, seed=2)
    targets = {"link-1": outside, "link-2": "../outside", "link-3": "link-2/data"}
    for name, target in targets.items():
        (source / name).symlink_to(target)
    sender = cluster.start_send(source, DATASET)
    assert sender.wait_for_exit(60) == 2
    for text in (*(f'/{name}"' for name in targets), "--copy-links"):
        assert text in sender.read_log()

    cluster.start_send(source, DATASET, "--copy-links").wait_for_report()
    digests = hash_files(cluster.receivers[0].get_current_directory(DATASET))
    assert {digests[name] for name in ("link-1", "link-2/data", "link-3")} == {hash_files(outside)["data"]}


@pytest.mark.parametrize("target, message", [("missing", "no referent"), ("link", "no referent"), (".", "cycle")])
def test_copy_links_refuses_a_dangling_or_cyclic_link_unless_it_is_excluded(cluster, target, message):
    source = write_seeded_file(cluster.directory / "source/data", 10, seed=1).parent
    (source / "link").symlink_to(target)
    sender = cluster.start_send(source, DATASET, "--copy-links")
    assert sender.wait_for_exit(60) == 2
    assert message in sender.read_log() and "source/link" in sender.read_log()
    push_dataset(cluster, source, "--copy-links", "--exclude", "link")


def test_config_file_sets_the_source_options(cluster):
    source = cluster.directory / "source"
    for name in ("a", "b.tmp", "c"):
        write_seeded_file(source / name, 10, name)
    (source / "link").symlink_to("a")
    config = cluster.directory / "treecast.toml"
    config.write_text('[send]\nexclude = ["[a,b]", "*.tmp"]\ncopy_links = true\n')
    report = cluster.start_send(source, DATASET, "--config", config).wait_for_report()
    assert [file["path"] for file in report["files"]] == ["c", "link"]


@pytest.mark.parametrize("further_patterns", [[], ["+ *"], ["!", "*.tmp"]])
def test_exclusions_of_all_tables_files_and_the_command_line_add_up(cluster, further_patterns):
    source = cluster.directory / "source"
    for name in (".env", "a.key", "public.key", "b.tmp", "c.log", "data"):
        write_seeded_file(source / name, 10, name)
    first, second = cluster.directory / "first.toml", cluster.directory / "second.toml"
    first.write_text('exclude = ".env"\nversion = "first"\n[send]\nexclude = ["+ public.key", "+ b.tmp", "*.key"]\n')
    second.write_text('exclude = ["*.log"]\nversion = "second"\n[send]\nexclude = []\n')
    options = [f"--exclude={pattern}" for pattern in ("*.tmp", *further_patterns)]
    report = cluster.start_send(source, DATASET, "--config", first, *options, "--config", second).wait_for_report()
    assert [file["path"] for file in report["files"]] == ["data", "public.key"]
    assert report["version"] == "second"


def generate_tree(generator, directory, depth, finished_paths):
    """Links refer only to `finished_paths`, so that they form no cycle."""
    directory.mkdir()
    for name in generator.sample(NAMES, 5):
        path = directory / name
        if depth > 0 and generator.random() < 0.5:
            generate_tree(generator, path, depth - 1, finished_paths)
        elif finished_paths and generator.random() < 0.25:
            path.symlink_to(os.path.relpath(generator.choice(finished_paths), directory))
        else:
            path.write_text(str(generator.random()))
        finished_paths.append(path)


def draw_pattern(generator):
    prefix = generator.choice(["", "", "", "", "/", "- ", "+ "])
    pattern = prefix + "/".join(generator.choices(GLOBS, k=generator.choice([1, 1, 2, 2, 3])))
    return "!" if generator.random() < 0.02 else pattern + generator.choice(["", "", "", "/"])


@pytest.mark.skipif(not shutil.which("rsync"), reason="the comparison requires rsync")
@pytest.mark.parametrize("seed", range(int(os.environ.get("TREECAST_RSYNC_SEED_COUNT", 2))))
def test_selection_equals_that_of_rsync(cluster, seed):
    generator = random.Random(seed)
    source = cluster.directory / "source"
    generate_tree(generator, source, 2, [])
    for index in range(15):
        options = [f"--exclude={draw_pattern(generator)}" for _ in range(generator.randint(1, 4))]
        options += generator.choice([[], ["--copy-links"]])
        expected_copy = cluster.directory / f"rsync{index}"
        subprocess.run(["rsync", "--archive", *options, f"{source}/", expected_copy], check=True)
        cluster.start_send(source, DATASET, "--allow-shrink", *options).wait_for_report()
        assert list_entries(cluster.receivers[0].get_current_directory(DATASET)) == list_entries(expected_copy), options
