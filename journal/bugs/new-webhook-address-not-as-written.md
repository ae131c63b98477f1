# A webhook's address was not used as written

**Found by** an independent, model-run tester.

**How it showed.** `/a%40b?sp=%2Frun` was sent as `/a@b?sp=/run`, so a receiver that checks its signed address took nothing. A `€` in the password stopped the webhook with an internal error.

**Cause.** The URL library normalises escapes, and the HTTP client encodes a login in an address as Latin-1.

**Fix.** Only characters that can't stand in an address are escaped, and the login is sent as UTF-8 (`coordinator/webhooks/receiver.py`).

**Test.** `test_the_address_and_its_login_are_used_as_written`.

**Cost.** A password with a letter such as `é` is now sent as UTF-8, and no longer as Latin-1.
