#include "io/os/logins.h"

#include <absl/strings/escaping.h>
#include <gtest/gtest.h>

namespace nightjar {
namespace {

TEST(LoginsTest, APasswordWithSeparatorsIsTakenFromItsUrlAndHidden) {
  for (const std::string password : {"a&b", "a;b", "a,b", "a|b", "a',b", "a\"]b", "1a&b", "a/b"}) {
    const std::string url = "https://ads:" + password + "@logs/clicks";
    EXPECT_EQ(TakeLogin(url), "https://logs/clicks");
    EXPECT_EQ(HidePasswords("cannot read " + url), "cannot read https://logs/clicks");
    EXPECT_EQ(HidePasswords(WithLogin("https://logs/clicks")), "https://logs/clicks");
  }
}

TEST(LoginsTest, ASecretIsHiddenWhateverItsForm) {
  for (const std::string secret : {"pin7", "host=h password=Heron41", "u:Heron42@tcp(h)/db"}) {
    RememberSecret(secret);
    EXPECT_EQ(HidePasswords("failed: " + secret + "."), "failed: ***.");
  }
}

TEST(LoginsTest, ASecretIsHiddenWhereATracebackEscapesItOrQuotesItsPassword) {
  RememberSecret("first-line\nit's-the-second");
  EXPECT_EQ(HidePasswords(R"('first-line\nit\'s-the-second')"), R"('***\nit\'***')");
  RememberSecret("postgres://ads:Egret%2199@db/clicks");
  EXPECT_EQ(HidePasswords("wrong password Egret!99"), "wrong password ***");
}

TEST(LoginsTest, ASettingOfASecretIsHiddenByItself) {
  RememberSecret("host=db.east password=Plover-77;mode=ro");
  EXPECT_EQ(HidePasswords("db.east refused Plover-77"), "db.east refused ***");
}

TEST(LoginsTest, ASecretIsHiddenAsAnHttpClientEncodesIt) {
  const std::string secret = "Avocet/2024+token";
  RememberSecret(secret);
  EXPECT_EQ(HidePasswords("GET /?key=Avocet%2F2024%2Btoken"), "GET /?key=***");
  for (const std::string user : {"", "a:", "ab:", "abc:"}) {
    const std::string shown = HidePasswords(absl::Base64Escape(user + secret));
    EXPECT_LE(shown.size(), absl::Base64Escape(user).size() + sizeof "***" + 8) << shown;
  }
}

TEST(LoginsTest, ASecretIsHiddenWhereverItsOutputIsCutInTwo) {
  RememberSecret("Dunlin-Dunlin-8");
  RememberSecret("Dunlin");
  const std::string output = "Dun Dunlin-Dunlin-8, Dunlin-Dunlin-9.";
  for (size_t cut = 0; cut <= output.size(); ++cut) {
    const size_t settled = SettledLength(output.substr(0, cut));
    EXPECT_EQ(HidePasswords(output.substr(0, settled)) + HidePasswords(output.substr(settled)),
              "Dun ***, ***-***-9.");
  }
  EXPECT_EQ(SettledLength(output), output.size());
}

TEST(LoginsTest, TheLoginOfAParamThatIsOneUrlIsHidden) {
  const std::string url = "postgres://ads:Curlew12@db/clicks";
  ImportLogins("key", ExportLogins("key", {{"db", url}}, {}));
  EXPECT_EQ(HidePasswords("cannot reach " + url), "cannot reach postgres://db/clicks");
}

TEST(LoginsTest, WorkersGetParamsAndSecretsByteForByte) {
  const Params params = {{"a b", "one\ntwo three"}, {"empty", ""}};
  const std::string exported = ExportLogins("key", params, {{"token", "Plover77"}});
  EXPECT_EQ(exported.find("Plover77"), std::string::npos);
  EXPECT_EQ(ExportedParams("key", exported), params);
  EXPECT_EQ(ExportedParams("another key", exported), Params());
  ImportLogins("key", exported);
  EXPECT_EQ(
      WholeParams({{"a b", ""}, {"old", "7"}}),
      (Params{{"a b", "one\ntwo three"}, {"empty", ""}, {"old", "7"}, {"token", "Plover77"}}));
  EXPECT_EQ(HidePasswords("Plover77"), "***");
}

}  // namespace
}  // namespace nightjar
