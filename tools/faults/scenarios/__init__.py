"""All scenarios, by name."""

from tools.faults.scenarios import (
    congestion,
    delivery,
    failover,
    month,
    random_faults,
    restarts,
    reuse,
    standby,
    stream_faults,
    streams,
)

SCENARIOS = {
    **delivery.SCENARIOS,
    **failover.SCENARIOS,
    **congestion.SCENARIOS,
    **restarts.SCENARIOS,
    **reuse.SCENARIOS,
    **streams.SCENARIOS,
    **stream_faults.SCENARIOS,
    **standby.SCENARIOS,
    **random_faults.SCENARIOS,
    **month.SCENARIOS,
}
