# Issued user certificates were refused under the operator's own authority

- **Found by:** the operator's tester (a model).
- **How it showed:** `client-authority.pem` had the root above the `client` certificate. `credentials --user` succeeded, and the user got "no response".
- **Cause:** The issued `certificate.pem` lacked its issuer, so a coordinator could not build the chain to the root.
- **Fix:** The issuer's certificate and its intermediate ones are appended. They are encoded anew, because the issuer's file may hold its key too.
- **Cost:** None. A certificate that was refused has to be issued again.
- **Test:** `test_an_issued_certificate_has_the_chain_of_its_issuer`.
