#include "scripted_tree.h"
#include "storage/fs/file_operations.h"

namespace treecast::sim {
namespace {

class RosterFetch : public ScriptedTree {
 protected:
  RosterFetch() {
    world.add_send_filter([this](Transmission& transmission) {
      const auto* message = std::get_if<Message>(&transmission.content);
      if (auto* run = std::get_if<DataRun>(&transmission.content)) {
        if (transmission.source == corrupt_supplier && tags.contains(run->header.transfer_tag))
          run->payload.back() ^= 1;
      } else if (const auto* request = message ? std::get_if<ObjectQuery>(&message->body) : nullptr) {
        tags.insert(request->transfer_tag);
        const auto roster = ObjectReference::compute(world.get_cluster().get_topology()->encoded_roster);
        if (request->object == ObjectId::from_reference(roster))
          suppliers[transmission.source].insert(transmission.destination);
      }
      return true;
    });
  }

  std::optional<NodeIndex> corrupt_supplier;
  std::set<uint32_t> tags;
  std::map<NodeIndex, std::set<NodeIndex>> suppliers;
};

TEST_F(RosterFetch, CorruptRosterIsFetchedAgainFromAnotherNeighbour) {
  corrupt_supplier = head;
  EXPECT_THAT(heal_and_complete(), testing::IsEmpty());
  EXPECT_TRUE(suppliers[leaf].contains(head));
  EXPECT_GT(suppliers[leaf].size(), 1U);
}

TEST_F(RosterFetch, RestartedMemberFetchesTheRosterOnlyIfItsCopyIsDamaged) {
  run_until_partly_released();
  MemoryFileSystem& disk = world.get_receiver(leaf).file_system;
  replace_file(disk, disk.list_files_recursively(kDataDirectory / "rosters").at(0), Bytes(100));
  for (const MemberIndex member : {leaf, sibling}) world.get_receiver(member).cut_power();
  suppliers.clear();
  EXPECT_THAT(heal_and_complete(), testing::IsEmpty());
  EXPECT_THAT(suppliers, testing::ElementsAre(testing::Key(leaf)));
}

}  // namespace
}  // namespace treecast::sim
