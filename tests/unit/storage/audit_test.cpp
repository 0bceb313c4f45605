// What a re-hash of several versions reads, and the periodic audit.

#include "replica_fixture.h"
#include "storage/dataset/audit_pass.h"

namespace treecast::replica_test {
namespace {

class AuditTest : public ReplicaFixture {
 protected:
  void SetUp() override {
    Process(file_system_).receive(first_);
    Process(file_system_).receive(second_);
    file_system_.set_fault_injector([this](FileOperation operation, const Path& path) {
      if (operation == FileOperation::kRead && path.extension() == ".bin")
        read_paths_.push_back(path.lexically_relative(kVersionDirectory.parent_path()));
      return false;
    });
  }

  static Dataset build_dataset(uint64_t seed) {
    return Dataset()
        .add_file("own.bin", generate_bytes(200 + seed, seed))
        .add_file("shared.bin", generate_bytes(200, 9));
  }

  /// Returns the labels that were marked.
  std::vector<std::string> run_audit_pass() {
    std::vector<std::string> labels;
    for (AuditPass pass(file_system_, "/data"); !pass.is_finished();) {
      if (const auto damaged = pass.run_step()) labels.push_back(damaged->transfer.version);
    }
    return labels;
  }

  const Transfer first_{build_dataset(1), 1, "v1"};
  const Transfer second_{build_dataset(2), 2, "v2"};
  std::vector<Path> read_paths_;
};

TEST_F(AuditTest, RestartReadsTheCurrentVersionFirstAndEachInodeOnce) {
  for (uint64_t seed = 0; seed < 20; ++seed) {
    read_paths_.clear();
    Process process(file_system_, seed);
    process.open_transfer(second_);
    process.get_store().audit_versions();
    EXPECT_TRUE(process.get_store().is_rehashing());
    process.run_until_idle();
    EXPECT_FALSE(process.get_store().is_rehashing());
    EXPECT_EQ(read_paths_, (std::vector<Path>{"v2/own.bin", "v2/shared.bin", "v1/own.bin"})) << seed;
  }
}

TEST_F(AuditTest, RestartFindsDamageInSharedStorageInEveryVersion) {
  file_system_.corrupt_byte(kVersionDirectory / "shared.bin", 10);
  Process process(file_system_);
  process.receive(second_);
  process.get_store().audit_versions();
  process.run_until_idle();
  expect_published(file_system_, second_);
  EXPECT_FALSE(is_gate_open("v1"));
}

TEST_F(AuditTest, PassReadsEachInodeOnce) {
  EXPECT_TRUE(run_audit_pass().empty());
  EXPECT_EQ(read_paths_, (std::vector<Path>{"v2/own.bin", "v2/shared.bin", "v1/own.bin"}));
}

TEST_F(AuditTest, PassMarksExactlyTheDamagedVersions) {
  const MemoryFileSystem intact = file_system_;
  const std::map<Path, std::vector<std::string>> expected_labels{
      {kVersionDirectory / "own.bin", {"v1"}}, {kVersionDirectory / "shared.bin", {"v2", "v1"}}, {kFrameFile, {"v1"}}};
  for (const auto& [path, labels] : expected_labels) {
    file_system_ = intact;
    file_system_.corrupt_byte(path, 30);
    EXPECT_EQ(run_audit_pass(), labels) << path;
    EXPECT_FALSE(is_gate_open("v1"));
    EXPECT_EQ(is_gate_open("v2"), labels.size() == 1);
    EXPECT_TRUE(run_audit_pass().empty());
  }
}

TEST_F(AuditTest, CleanUpDuringAPassIsNoDamage) {
  const MemoryFileSystem initial = file_system_;
  const Transfer third(build_dataset(3), 3, "v3");
  for (size_t step_count = 0; step_count < 8; ++step_count) {
    MemoryFileSystem disk = initial;
    AuditPass pass(disk, "/data");
    for (size_t step = 0; !pass.is_finished(); ++step) {
      if (step == step_count) Process(disk).receive(third);
      EXPECT_FALSE(pass.run_step()) << step_count;
    }
  }
}

}  // namespace
}  // namespace treecast::replica_test
