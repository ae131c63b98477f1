"""Where a private key in a job's output begins and ends."""

from tollgate.worker.secrets.masking import PrintedSecrets

DIGITS = "0123456789abcdef" * 4


def read(output):
    learnt = {}
    secrets = PrintedSecrets(learnt.setdefault)
    return (secrets.feed(output.encode()) + secrets.end()).decode(), learnt


def test_a_token_that_is_traced_after_a_keys_first_line_is_learnt():
    assert read(f"-----BEGIN PRIVATE KEY-----\n+ TOKEN={DIGITS}\n+ true\n")[1] == {"TOKEN": DIGITS}


def test_a_pgp_key_with_a_header_is_hidden_in_a_trace():
    key = (
        f"-----BEGIN PGP PRIVATE KEY BLOCK-----\nComment: a\n\n{DIGITS}\n-----END PGP PRIVATE KEY BLOCK-----"
    )
    assert DIGITS not in read(f"+ export GPG_KEY={key}\n+ true\n")[0]
