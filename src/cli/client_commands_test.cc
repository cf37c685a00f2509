#include <CLI/CLI.hpp>

#include "api/mock_node.h"
#include "cli/import_command.h"
#include "cli/node_command.h"
#include "cli/retrain_command.h"
#include "cli/search_command.h"
#include "cli/status_command.h"
#include "formats/test_files.h"

namespace sivf {
namespace {

using testing::AllOf;
using testing::ElementsAre;
using testing::Field;
using testing::HasSubstr;
using testing::MatchesRegex;
using testing::Return;
using testing::StartsWith;

class ClientCommandsTest : public testing::Test {
 protected:
  // Returns the standard output on success, or else the standard error.
  std::string RunCommand(const std::string& command_line,
                         bool should_succeed = true) {
    CLI::App app;
    AddImportCommand(app);
    AddRetrainCommand(app);
    AddNodeCommand(app);
    AddSearchCommand(app);
    AddStatusCommand(app);
    testing::internal::CaptureStdout();
    testing::internal::CaptureStderr();
    int exit_status = 0;
    try {
      app.parse(command_line + " --endpoint " + node_.GetEndpoint());
    } catch (const CLI::ParseError& error) {
      exit_status = app.exit(error);
    }
    const std::string output = testing::internal::GetCapturedStdout();
    standard_error_ = testing::internal::GetCapturedStderr();
    EXPECT_EQ(exit_status == 0, should_succeed) << standard_error_;
    return exit_status == 0 ? output : standard_error_;
  }

  static auto HasQueryValues(auto matcher) {
    return Field(&SearchRequest::queries,
                 Field(&RequestVectors::values, matcher));
  }

  std::string standard_error_;  // Of the last command.
  MockNode node_;
  MockService& service_ = node_.GetService();
  TestFiles files_;
  const std::string path_ =
      files_.WriteFile("rows.npy", MakeNpy("|u1", "(3, 1)", "\1\2\3"));
};

TEST_F(ClientCommandsTest, SearchPassesOptionsAndMarksAPartialResult) {
  const SearchOptions expected = {10, 8, 2s, true, true, true};
  EXPECT_CALL(service_,
              Search("c", AllOf(HasQueryValues(ElementsAre(-1, 0.5)),
                                Field(&SearchRequest::options, expected))))
      .WillOnce(Yield(std::vector<SearchResult>{{{{12345, 0.25}}, {4, 9}}}));
  EXPECT_THAT(
      RunCommand("search --collection c --vector -1,0.5 -k 010 --nprobe 8 "
                 "--timeout-ms 2000 --allow-partial --routing per_segment "
                 "--precision exact"),
      AllOf(HasSubstr("RANK  ID     DISTANCE\n1     12345  0.25\n"),
            HasSubstr("PARTIAL RESULT: segments 4,9")));
}

TEST_F(ClientCommandsTest, SearchSelectsRowsOfAFileAndPrintsExactJson) {
  EXPECT_CALL(service_, Search("c", HasQueryValues(ElementsAre(2, 3))))
      .WillOnce(Yield(std::vector<SearchResult>(2, {{{1, 0.1 + 0.2}}})));
  const std::string command =
      "search --collection c --json --row-count 2 --file " + path_;
  EXPECT_THAT(RunCommand(command + " --row 1"),
              HasSubstr("0.30000000000000004"));
  EXPECT_THAT(RunCommand(command + " --row 2", false), HasSubstr("has 3 rows"));
}

TEST_F(ClientCommandsTest, ImportIntoNonemptyCollectionRequiresExplicitIds) {
  CollectionDescription collection{.row_count = 1};
  collection.settings.set_dimension(1);
  EXPECT_CALL(service_, DescribeCollection("c"))
      .WillRepeatedly(Yield(collection));
  const std::string command = "import --collection c " + path_;
  EXPECT_THAT(RunCommand(command, false),
              HasSubstr("error: collection c has 1 rows"));
  EXPECT_THAT(RunCommand(command + " --first-id -1", false),
              HasSubstr("--first-id is '-1'"));
  EXPECT_THAT(RunCommand(command + " --first-id 0 --ids " + path_, false),
              HasSubstr("excludes"));

  EXPECT_CALL(service_, StartConditionalImport("c", testing::_))
      .WillOnce(Yield("j"));
  EXPECT_CALL(service_, RenewJob("j")).WillRepeatedly(Yield(absl::OkStatus()));
  EXPECT_CALL(service_,
              AddImportPart(Field(&ImportPart::rows,
                                  Field(&RowBatch::ids, ElementsAre(0, 1, 2)))))
      .WillOnce(Yield(absl::OkStatus()));
  EXPECT_CALL(service_, CommitImport).WillOnce(Yield(absl::OkStatus()));
  EXPECT_CALL(service_, DescribeJob)
      .WillOnce(Yield(JobDescription{.state = "succeeded"}));
  EXPECT_THAT(RunCommand(command + " --first-id 0 --json"),
              HasSubstr(R"("imported_row_count":3)"));
}

TEST_F(ClientCommandsTest, RetrainPrintsJobProgressToStandardError) {
  EXPECT_CALL(service_, CreateSession("c")).WillOnce(Yield("s"));
  EXPECT_CALL(service_, StartSessionJob(
                            "c", testing::Property(&proto::Job::list_count, 37),
                            Field(&WriteIdentity::session_id, "s")))
      .WillOnce(Yield("j"));
  // One running state, because only the first progress line is not
  // rate-limited.
  EXPECT_CALL(service_, DescribeJob("j", testing::_))
      .WillOnce(Yield(
          JobDescription{.state = "running", .progress = "calibrating nprobe"}))
      .WillOnce(Yield(JobDescription{.state = "succeeded"}));
  EXPECT_CALL(service_, DescribeCollection("c"))
      .WillOnce(Yield(CollectionDescription{.row_count = 5}));
  EXPECT_THAT(RunCommand("retrain --collection c --list-count 37"),
              StartsWith("Retrained c: 5 rows"));
  EXPECT_THAT(standard_error_,
              MatchesRegex("\\[[0-9]+ s\\] calibrating nprobe\n"));
}

TEST_F(ClientCommandsTest, DrainSendsOneSessionWithEveryPoll) {
  EXPECT_CALL(service_, OpenNodeSession("n1")).WillOnce(Yield("s"));
  EXPECT_CALL(service_, SetNodeState(testing::Property(
                            &proto::NodeIntent::session_id, "s")))
      .Times(3)
      .WillRepeatedly(Yield(NodeAssignments()));
  EXPECT_THAT(RunCommand("node drain n1"), HasSubstr("holds no data"));
}

TEST_F(ClientCommandsTest, StatusSucceedsWhileACollectionIsUnavailable) {
  EXPECT_CALL(service_, DescribeCluster)
      .WillOnce(Return(ClusterDescription{
          .controller_node_id = "n1",
          .collections = {{.name = "c", .waiting_reason = "no quorum"}}}));
  EXPECT_CALL(service_, DescribeCollection)
      .WillRepeatedly(Yield(absl::UnavailableError("")));
  EXPECT_THAT(RunCommand("status"), AllOf(HasSubstr("Controller: n1"),
                                          HasSubstr("unavailable: no quorum")));
}

}  // namespace
}  // namespace sivf
