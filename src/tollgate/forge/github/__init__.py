"""GitHub and GitHub Enterprise Server, with the gate as an App.

Start with `forge`, which implements the interface from these:

    api              the calls, made by `client` with the token of `app`, within GitHub's `limits`
    queries, wire    the GraphQL that is sent, and the types of the replies
    pulls, events    reads pull requests, and what has happened to them
    news             picks those that are worth reading; `deliveries` makes up for lost webhooks
    rules, ruling    what a branch requires, and whether a pull request and its `checks` meet that
    settings         what the gate needs of the repository; `assumptions` tries what GitHub does not promise
    ci_source        a CI's reports
"""
