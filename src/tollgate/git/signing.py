"""Signs commits with an SSH key, in the form that `git commit -S` gives them under `gpg.format = ssh`.

`cryptography` reads the key and signs. The framing here is OpenSSH's PROTOCOL.sshsig. See journal/signing.md.
"""

import base64
import hashlib
from pathlib import Path

from cryptography.exceptions import UnsupportedAlgorithm
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec, ed25519, padding, rsa
from cryptography.hazmat.primitives.asymmetric.utils import decode_dss_signature

from tollgate.base.errors import TollgateError

LEAST_RSA_BITS = 2048
MOST_KEY_BYTES = 2**16
_CURVE_HASHES = {"secp256r1": hashes.SHA256(), "secp384r1": hashes.SHA384(), "secp521r1": hashes.SHA512()}
_Key = ed25519.Ed25519PrivateKey | ec.EllipticCurvePrivateKey | rsa.RSAPrivateKey


class Signer:
    def __init__(self, key_file: str) -> None:
        self._key = _read_key(Path(key_file))
        public = self._key.public_key().public_bytes(
            serialization.Encoding.OpenSSH, serialization.PublicFormat.OpenSSH
        )
        self._kind, encoded = public.split()
        self._public = base64.b64decode(encoded)

    @property
    def fingerprint(self) -> str:
        """The key's fingerprint, as `ssh-keygen -l` and the forges show it."""
        return "SHA256:" + base64.b64encode(hashlib.sha256(self._public).digest()).decode().rstrip("=")

    def sign(self, commit: bytes) -> bytes:
        """Takes and returns a commit's whole content."""
        terms = _strings(b"git", b"", b"sha512")
        signature = self._signature_of(b"SSHSIG" + terms + _strings(hashlib.sha512(commit).digest()))
        blob = b"SSHSIG\0\0\0\1" + _strings(self._public) + terms + _strings(signature)
        armoured = b"-----BEGIN SSH SIGNATURE-----\n%s-----END SSH SIGNATURE-----" % base64.encodebytes(blob)
        headers, _, message = commit.partition(b"\n\n")
        return b"%s\ngpgsig %s\n\n%s" % (headers, armoured.replace(b"\n", b"\n "), message)

    def _signature_of(self, data: bytes) -> bytes:
        match key := self._key:
            case rsa.RSAPrivateKey():
                return _strings(b"rsa-sha2-512", key.sign(data, padding.PKCS1v15(), hashes.SHA512()))
            case ec.EllipticCurvePrivateKey():
                numbers = decode_dss_signature(key.sign(data, ec.ECDSA(_CURVE_HASHES[key.curve.name])))
                return _strings(self._kind, _strings(*(n.to_bytes(n.bit_length() // 8 + 1) for n in numbers)))
            case _:
                return _strings(self._kind, key.sign(data))


def has_signature(commit: bytes) -> bool:
    return b"\ngpgsig " in commit.partition(b"\n\n")[0]


def _strings(*values: bytes) -> bytes:
    return b"".join(len(value).to_bytes(4) + value for value in values)


def _read_key(path: Path) -> _Key:
    def refusal(problem: str) -> TollgateError:
        return TollgateError(
            f"repo.signing_key is {path}, which {problem}. Each coordinator needs an SSH private key there,"
            " such as one from `ssh-keygen -t ed25519 -N '' -f FILE`"
        )

    try:
        # A pipe would be waited for.
        if not path.is_file():
            raise refusal("is not a file" if path.exists() else "does not exist")
        with path.open("rb") as file:
            text = file.read(MOST_KEY_BYTES)
    except OSError as error:
        raise refusal(f"can't be read ({error.strerror})") from None
    load = serialization.load_ssh_private_key if b"OPENSSH" in text else serialization.load_pem_private_key
    try:
        key = load(text, None)
    except TypeError:
        raise refusal("is encrypted with a passphrase") from None
    except ValueError:
        raise refusal("is not a private key") from None
    except UnsupportedAlgorithm:
        key = None
    if (
        isinstance(key, ed25519.Ed25519PrivateKey)
        or (isinstance(key, ec.EllipticCurvePrivateKey) and key.curve.name in _CURVE_HASHES)
        or (isinstance(key, rsa.RSAPrivateKey) and key.key_size >= LEAST_RSA_BITS)
    ):
        return key
    raise refusal(f"is not a plain Ed25519 or ECDSA key, or an RSA key of at least {LEAST_RSA_BITS} bits")
