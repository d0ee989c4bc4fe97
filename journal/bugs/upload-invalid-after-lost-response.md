# One lost response made `cluster upload` call an intact directory invalid

- **Found by:** the clients' tester (a model).
- **Showed as:** exit status 2, "the uploaded run is invalid", after a connection closed behind a `PUT` that the leader had served.
- **Cause:** `ClusterClient::send_request` repeats a request, but the leader's audit counts each part that it receives.
- **Fix:** parts go through `send_request_once`. A lost response is an `UnavailableError`, after which the upload starts a new generation at the leader's committed count.
- **Cost:** a lost response repeats one window of up to 2,000 ticks instead of one request.
- **Test:** `test_an_upload_survives_a_lost_response`.
- **Failed or rejected:** recognizing repeated parts on the leader needs their hashes, and waiting for a first copy that is still being stored. The first test lost a response of each kind
  in one upload and passed without the fix: the second lost response was the refusal.
