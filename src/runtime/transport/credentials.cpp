#include "runtime/transport/credentials.h"

#include <fmt/ranges.h>
#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/ssl.h>
#include <openssl/x509v3.h>

#include <algorithm>
#include <cctype>
#include <functional>
#include <memory>
#include <regex>

#include "base/stop_signals.h"
#include "runtime/process.h"
#include "storage/run_directory.h"

namespace throng {
namespace {

constexpr long kSecondsPerDay = 86'400;
constexpr long kValidityDays = 3650;
constexpr const char* kClientAuthorityName = "Throng client";

template <typename T>
using Owned = std::unique_ptr<T, void (*)(T*)>;

/// A private key and its certificate, in PEM.
struct Identity {
  std::string certificate;
  std::string key;
};

void check_openssl(bool is_successful, std::string_view operation) {
  if (is_successful) return;
  const char* reason = ERR_reason_error_string(ERR_get_error());
  throw InputError("cannot {}: {}", operation, reason != nullptr ? reason : "OpenSSL error");
}

template <typename Writer>
std::string encode_pem(const Writer& write) {
  const Owned<BIO> buffer(BIO_new(BIO_s_mem()), BIO_free_all);
  check_openssl(write(buffer.get()) == 1, "encode PEM");
  char* text = nullptr;
  const auto size = static_cast<size_t>(BIO_get_mem_data(buffer.get(), &text));
  return {text, size};
}

std::string encode_certificate(const X509* certificate) {
  return encode_pem([&](BIO* output) { return PEM_write_bio_X509(output, certificate); });
}

/// The certificate of `context` and those above it. Their file is not copied, because it may hold the key
/// too.
std::string encode_certificate_chain(SSL_CTX* context) {
  std::string text = encode_certificate(SSL_CTX_get0_certificate(context));
  STACK_OF(X509)* chain = nullptr;
  check_openssl(SSL_CTX_get0_chain_certs(context, static_cast<void*>(&chain)) == 1,
                "read a certificate chain");
  for (int index = 0; index < sk_X509_num(chain); ++index)
    text += encode_certificate(sk_X509_value(chain, index));
  return text;
}

void add_extension(X509* certificate, int nid, const std::string& value) {
  X509V3_CTX context{};
  X509V3_set_ctx(&context, certificate, certificate, nullptr, nullptr, 0);
  const Owned<X509_EXTENSION> extension(X509V3_EXT_conf_nid(nullptr, &context, nid, value.c_str()),
                                        X509_EXTENSION_free);
  check_openssl(extension && X509_add_ext(certificate, extension.get(), -1) == 1,
                "add the extension " + value);
}

std::string format_alternative_name(const std::string& name) {
  if (const Owned<ASN1_OCTET_STRING> address(a2i_IPADDRESS(name.c_str()), ASN1_OCTET_STRING_free); address) {
    return "IP:" + name;
  }
  if (!std::regex_match(name, std::regex(R"((\*\.)?[A-Za-z0-9_.-]+)"))) {
    throw InputError("--names has '{}', which is neither a host name nor an IP address", name);
  }
  return "DNS:" + name;
}

/// A new key, and its certificate before it is signed.
struct UnsignedIdentity {
  Owned<EVP_PKEY> key{EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256"), EVP_PKEY_free};
  Owned<X509> certificate{X509_new(), X509_free};

  explicit UnsignedIdentity(const std::string& common_name) {
    check_openssl(key && certificate, "generate a key");
    X509_set_version(certificate.get(), X509_VERSION_3);
    ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate.get()), generate_run_id());
    // The day before now allows for clock skew.
    X509_gmtime_adj(X509_getm_notBefore(certificate.get()), -kSecondsPerDay);
    X509_gmtime_adj(X509_getm_notAfter(certificate.get()), kValidityDays * kSecondsPerDay);
    X509_set_pubkey(certificate.get(), key.get());
    add_extension(certificate.get(), NID_subject_key_identifier, "hash");
    add_subject_entry(NID_commonName, common_name);
  }

  void add_subject_entry(int nid, std::string_view value) const {
    check_openssl(
        X509_NAME_add_entry_by_NID(X509_get_subject_name(certificate.get()), nid, MBSTRING_UTF8,
                                   view_as_bytes(value).data(), static_cast<int>(value.size()), -1, 0) == 1,
        fmt::format("use the name '{}' in a certificate", value));
  }

  Identity sign_certificate(const X509* issuer, EVP_PKEY* issuer_key) const {
    X509_set_issuer_name(certificate.get(), X509_get_subject_name(issuer));
    check_openssl(X509_sign(certificate.get(), issuer_key, EVP_sha256()) > 0, "sign a certificate");
    return {encode_certificate(certificate.get()), encode_pem([&](BIO* output) {
              return PEM_write_bio_PrivateKey(output, key.get(), nullptr, nullptr, 0, nullptr, nullptr);
            })};
  }
};

/// Its certificate is self-signed.
Identity create_authority(const std::string& common_name, const std::vector<std::string>& names) {
  const UnsignedIdentity identity(common_name);
  X509* const certificate = identity.certificate.get();
  add_extension(certificate, NID_basic_constraints, "critical,CA:TRUE");
  add_extension(certificate, NID_key_usage, "critical,digitalSignature,keyCertSign");
  add_extension(certificate, NID_ext_key_usage, names.empty() ? "clientAuth" : "serverAuth,clientAuth");
  std::vector<std::string> alternative_names;
  for (const std::string& name : names) alternative_names.push_back(format_alternative_name(name));
  if (!names.empty()) {
    add_extension(certificate, NID_subject_alt_name, fmt::to_string(fmt::join(alternative_names, ",")));
  }
  return identity.sign_certificate(certificate, identity.key.get());
}

/// The organizational unit in the subject of a certificate of `role`, which is no administrator.
std::string_view get_role_unit(Role role) {
  return role == Role::kReader ? "Throng reader" : "Throng user";
}

std::vector<std::string> list_subject_entries(const X509_NAME* subject, int nid) {
  std::vector<std::string> values;
  for (int index = X509_NAME_get_index_by_NID(subject, nid, -1); index >= 0;
       index = X509_NAME_get_index_by_NID(subject, nid, index)) {
    unsigned char* text = nullptr;
    const int size =
        ASN1_STRING_to_UTF8(&text, X509_NAME_ENTRY_get_data(X509_NAME_get_entry(subject, index)));
    check_openssl(size >= 0, "decode the subject of a certificate");
    values.emplace_back(text, text + size);
    OPENSSL_free(text);
  }
  return values;
}

/// Whether `unit` of `certificate`, which is neither a user's nor a reader's, was meant as a role. An
/// operator's own authority may name a department there, in certificates that have always had the rights of
/// `client`.
bool is_unknown_role(const X509* certificate, std::string unit) {
  for (char& character : unit)
    character = static_cast<char>(std::tolower(static_cast<unsigned char>(character)));
  if (unit == "throng" || unit == "throng client" || unit == "throng member") return false;
  const std::vector<std::string> issuers =
      list_subject_entries(X509_get_issuer_name(certificate), NID_commonName);
  return unit.find("throng") != std::string::npos || std::ranges::count(issuers, kClientAuthorityName) > 0;
}

Owned<SSL_CTX> load_context(const Credentials& credentials) {
  Owned<SSL_CTX> context(SSL_CTX_new(TLS_method()), SSL_CTX_free);
  check_openssl(context != nullptr, "create a TLS context");
  load_tls_credentials(context.get(), credentials, credentials.member_authority);
  return context;
}

std::string read_text_file(const std::filesystem::path& path) {
  return std::string(view_as_text(get_system_file_system().read_file(path)));
}

Credentials get_credential_paths(const std::filesystem::path& directory) {
  return {directory / "certificate.pem", directory / "key.pem", directory / "member-authority.pem",
          directory / "client-authority.pem"};
}

void write_private_file(const std::filesystem::path& path, const std::string& text) {
  using std::filesystem::perms;
  get_system_file_system().replace_file(path, view_as_bytes(text));
  std::filesystem::permissions(path, perms::owner_read | perms::owner_write);
}

Credentials write_identity(const std::filesystem::path& directory, const Identity& identity,
                           const std::string& member_authority) {
  create_private_directory(directory);
  Credentials paths = get_credential_paths(directory);
  write_private_file(paths.certificate, identity.certificate);
  write_private_file(paths.key, identity.key);
  write_private_file(paths.member_authority, member_authority);
  return paths;
}

}  // namespace

std::optional<Credentials> find_credentials(const std::filesystem::path& directory) {
  if (directory.empty()) return std::nullopt;
  Credentials credentials = get_credential_paths(std::filesystem::absolute(directory));
  for (const auto& path : {credentials.certificate, credentials.key, credentials.member_authority}) {
    if (!std::filesystem::exists(path)) {
      throw InputError(
          "{} does not exist; expected the `member` or `client` directory of `throng credentials`",
          path.string());
    }
  }
  return credentials;
}

void create_credentials(const std::filesystem::path& directory, const std::vector<std::string>& names) {
  check_output_directory(directory);
  std::vector<std::string> member_names = names;
  member_names.insert(member_names.end(), {"localhost", "127.0.0.1", "::1"});
  const Identity member = create_authority("Throng member", member_names);
  const Identity client = create_authority(kClientAuthorityName, {});
  const DeferredSignals signals;
  std::filesystem::create_directories(directory);
  const Credentials member_paths = write_identity(directory / "member", member, member.certificate);
  write_private_file(member_paths.client_authority, member.certificate + client.certificate);
  write_identity(directory / "client", client, member.certificate);
}

void issue_credentials(const std::filesystem::path& directory, const std::filesystem::path& issuer_directory,
                       const ClientIdentity& identity) {
  check_output_directory(directory);
  const std::optional<Credentials> issuer = find_credentials(issuer_directory);
  if (!issuer) throw InputError("--issuer is empty; expected the `client` directory of `throng credentials`");
  const Owned<SSL_CTX> context = load_context(*issuer);
  X509* const issuer_certificate = SSL_CTX_get0_certificate(context.get());
  // Nodes and etcd would accept a certificate that a member has signed.
  if (std::filesystem::exists(issuer->client_authority) || X509_check_ca(issuer_certificate) == 0 ||
      (X509_get_extended_key_usage(issuer_certificate) & XKU_SSL_SERVER) != 0) {
    throw InputError("--issuer {} is not the `client` directory of `throng credentials`",
                     issuer_directory.string());
  }
  const UnsignedIdentity user(identity.user_name);
  user.add_subject_entry(NID_organizationalUnitName, get_role_unit(identity.role));
  add_extension(user.certificate.get(), NID_basic_constraints, "critical,CA:FALSE");
  add_extension(user.certificate.get(), NID_key_usage, "critical,digitalSignature");
  add_extension(user.certificate.get(), NID_ext_key_usage, "clientAuth");
  Identity issued = user.sign_certificate(issuer_certificate, SSL_CTX_get0_privatekey(context.get()));
  // The coordinators may trust only an authority above the issuer.
  issued.certificate += encode_certificate_chain(context.get());
  const DeferredSignals signals;
  std::filesystem::create_directories(directory);
  std::filesystem::permissions(directory, std::filesystem::perms::owner_all);
  write_identity(directory, issued, read_text_file(issuer->member_authority));
}

ClientIdentity get_client_identity(const X509* certificate) {
  const X509_NAME* const subject = X509_get_subject_name(certificate);
  const std::vector<std::string> units = list_subject_entries(subject, NID_organizationalUnitName);
  const std::vector<std::string> names = list_subject_entries(subject, NID_commonName);
  for (const Role role : {Role::kReader, Role::kUser}) {
    if (std::ranges::count(units, get_role_unit(role)) == 0) continue;
    // Without a name, a user would own the runs that have no owner.
    if (names.empty() || names.front().empty()) return {Role::kReader};
    return {role, names.front()};
  }
  if (std::ranges::any_of(units, std::bind_front(is_unknown_role, certificate)))
    return {Role::kReader, names.empty() ? "" : names.front()};
  return {};
}

ClientIdentity read_client_identity(const Credentials& credentials) {
  return get_client_identity(SSL_CTX_get0_certificate(load_context(credentials).get()));
}

void load_tls_credentials(SSL_CTX* context, const Credentials& credentials,
                          const std::filesystem::path& authority) {
  check_openssl(SSL_CTX_use_certificate_chain_file(context, credentials.certificate.c_str()) == 1,
                "load " + credentials.certificate.string());
  check_openssl(SSL_CTX_use_PrivateKey_file(context, credentials.key.c_str(), SSL_FILETYPE_PEM) == 1,
                "load " + credentials.key.string());
  check_openssl(SSL_CTX_load_verify_file(context, authority.c_str()) == 1, "load " + authority.string());
  X509_VERIFY_PARAM_set_flags(SSL_CTX_get0_param(context), X509_V_FLAG_PARTIAL_CHAIN);
}

void configure_tls_context(SSL_CTX* context, const Credentials& credentials,
                           const std::filesystem::path& authority) {
  load_tls_credentials(context, credentials, authority);
  SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION);
  SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256:TLS_AES_256_GCM_SHA384");
  SSL_CTX_set_num_tickets(context, 0);
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
}

}  // namespace throng
