"""People sign in with an OpenID Connect provider. See journal/sign-in.md.

`provider` talks to that, `people` tells who a person is and what they may do, and `sessions` renews and
ends sessions.
"""
