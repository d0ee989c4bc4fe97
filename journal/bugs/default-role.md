# A certificate with an unknown organizational unit has all rights (open)

- **Found by:** a review of the documented limits.
- **How it shows:** A trusted certificate with the misspelled unit `Throng readers` has the rights of `client`.
- **Cause:** `get_client_identity` returns the administrator for every other unit, so that earlier `client` certificates keep their rights.
- **Fix:** none was attempted.
- **Test:** `RuntimeKnownIssueTest.AnUnknownOrganizationalUnitIsNoAdministrator`, expected to fail.
