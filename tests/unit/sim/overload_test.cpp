#include <gtest/gtest.h>

#include "sim/scale/scenario_options.h"

namespace treecast::sim {
namespace {

TEST(OverloadedHost, KeepsConfirmingWhileBackFillYieldsToTheGroup) {
  // Members 25 to 29 share a host that carries about three quarters of the forced rate.
  const Json result = run_scenario(parse_scenario(
      "--racks 4/4 --receivers-per-host 5 --size 1300MB --site-rtt 12ms --rack-rtt 3ms --mtu 59900 --queue 4MB "
      "--link-rate 1400mbit --cores 2 --link-cost 10s,10us --receive-cost 700ms,5us --send-cost 700ms,10us "
      "--allocation-cost 8s,0s --scheduling-delay 1ms --host-pauses 20ms,160ms --receive-buffer 32MiB "
      "--min-rate 550mbit --max-rate 555mbit --rate-window 200s --fault 1s:cpu-speed:node=25:65%"));

  EXPECT_EQ(result["is_delivered"], true) << result["failure"];
  EXPECT_GT(result["links"]["input_overflow_packets"]["socket"], 0);
  EXPECT_LT(result["longest_uninterrupted_stall"]["duration_s"], 10);
}

TEST(OverloadedLink, StripesDoNotAdoptEachOthersCongestionLoss) {
  const Json result = run_scenario(parse_scenario(
      "--cores 4 --batch-interval 1ms --coalesce 1ms --scheduling-delay 50us --receive-buffer 32MiB --seed 30313 "
      "--link-rate 62mbit --size 155MB --racks 2,5,7 --queue 524kB --shared-queue 158kB --rack-rtt 202us --fault "
      "5.4s:link-rate:busiest-head=2:21.0mbit --fault 6.58s:link-rate:busiest-head=2:62mbit --fault "
      "0s:input-link-rate:rack=0:47.4mbit --fault 0s:input-queue:rack=0:29kB --sender-rate 229.8mbit"));

  EXPECT_EQ(result["is_delivered"], true) << result["failure"];
  EXPECT_LT(result["links"]["longest_flood_s"], 10);
}

}  // namespace
}  // namespace treecast::sim
