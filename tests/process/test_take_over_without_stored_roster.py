"""A take-over imports from a member that has lost its copy of the roster."""

from take_over_support import SHORT_TIMEOUT, flip_bit, run_take_over, start_confirmed_stream


def test_take_over_imports_from_the_only_holder_whose_roster_is_damaged(start_cluster):
    cluster = start_cluster(1)
    [receiver] = cluster.receivers
    sender, _ = start_confirmed_stream(cluster, b"abcd")
    sender.kill()
    receiver.kill()
    [path] = (receiver.data_directory / "rosters").iterdir()
    flip_bit(path)
    cluster.start_receivers()

    assert run_take_over(cluster, *SHORT_TIMEOUT) == 4
