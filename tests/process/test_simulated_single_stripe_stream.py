"""`--min-rate` in a single-stripe stream whose buffer fills, in deterministic runs of treecast-sim."""

from simulator_support import simulate_transfer

STREAM = "--stripes 1 --min-rate 4mbit --stream-rate 8mbit --size 30MB --buffer 8MB"
MAX_VERDICT_TIME_S = 40  # The producer needs 30 s.


def test_stream_ejects_a_slow_member_that_backfills():
    for seed in (2, 7, 8):
        result = simulate_transfer(
            f"{STREAM} --racks 4 --seed {seed} --fault 2s:link-rate:node=0:1.6mbit 2s:queue:node=0:32kB"
        )
        assert result["ejections"]["members"] == {"below_rate_floor": [0]}
        assert result["verdict_s"] <= MAX_VERDICT_TIME_S


def test_stream_ejects_nobody_behind_a_narrow_site_link():
    options = (
        f"{STREAM} --racks 4/3 --data-path islands --time-limit 100s "
        "--fault 2s:link-rate:site=1:2mbit 2s:queue:site=1:32kB"
    )
    ejection_counts = [simulate_transfer(f"{options} --seed {seed}")["ejections"]["count"] for seed in (2, 3)]
    assert not any(ejection_counts)
