"""People sign in with an OpenID Connect provider. See journal/sign-in.md."""
