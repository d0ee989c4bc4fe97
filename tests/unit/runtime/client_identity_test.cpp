#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>
#include <openssl/x509.h>

#include "runtime/transport/credentials.h"

namespace throng {
namespace {

/// An empty `unit` is omitted.
Role get_certificate_role(const std::string& issuer, const std::string& unit) {
  const std::unique_ptr<X509, decltype(&X509_free)> certificate(X509_new(), X509_free);
  const auto add_entry = [](X509_NAME* name, const char* field, const std::string& value) {
    ASSERT_EQ(X509_NAME_add_entry_by_txt(name, field, MBSTRING_UTF8,
                                         reinterpret_cast<const unsigned char*>(value.c_str()), -1, -1, 0),
              1);
  };
  add_entry(X509_get_issuer_name(certificate.get()), "CN", issuer);
  add_entry(X509_get_subject_name(certificate.get()), "CN", "guest");
  if (!unit.empty()) add_entry(X509_get_subject_name(certificate.get()), "OU", unit);
  return get_client_identity(certificate.get()).role;
}

TEST(ClientIdentityTest, AnUnknownRoleMayOnlyRead) {
  for (const char* unit : {"Throng readers", "throng user", "THRONG-USER", "Throng user ", "Throng operator"})
    EXPECT_EQ(get_certificate_role("Example CA", unit), Role::kReader) << unit;
  EXPECT_EQ(get_certificate_role("Throng client", "guests"), Role::kReader);
}

TEST(ClientIdentityTest, DocumentedCertificatesKeepTheirRoles) {
  for (const char* issuer : {"Throng client", "Example CA"}) {
    for (const char* unit : {"", "Throng", "Throng client", "Throng member"})
      EXPECT_EQ(get_certificate_role(issuer, unit), Role::kAdministrator) << issuer << ", " << unit;
    EXPECT_EQ(get_certificate_role(issuer, "Throng user"), Role::kUser);
    EXPECT_EQ(get_certificate_role(issuer, "Throng reader"), Role::kReader);
  }
  EXPECT_EQ(get_certificate_role("Example CA", "Civil protection"), Role::kAdministrator);
}

// default-role. Nothing tells this unit from the name of a department.
TEST(RuntimeKnownIssueTest, ARoleWithAMisspelledProductNameIsNoAdministrator) {
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(get_certificate_role("Example CA", "Trong reader"), Role::kAdministrator),
                          "kAdministrator");
}

}  // namespace
}  // namespace throng
