# A certificate with an unknown organizational unit had all rights

- **Found by:** a review of the documented limits.
- **How it showed:** A trusted certificate with the misspelled unit `Throng readers` had the rights of `client`.
- **Cause:** `get_client_identity` returned the administrator for every other unit.
- **Fix:** Such a certificate may only read if its unit contains `Throng`, or if the `client` authority has signed it. `Throng`, `Throng client` and `Throng member` name the existing credentials, and keep their rights.
- **Rejected:** refusing every unknown unit. All releases have documented certificates of the operator's own authority without a rule for their subject, so a department there must keep its rights.
- **Cost:** An administrator's certificate with a unit such as `Throng operators` must be issued again.
- **Open:** A unit of the operator's own authority without the word `Throng` still has all rights, because nothing tells a misspelled role from a department.
  `RuntimeKnownIssueTest.ARoleWithAMisspelledProductNameIsNoAdministrator` is expected to fail.
- **Test:** `ClientIdentityTest`.
