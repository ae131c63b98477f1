"""The GraphQL that the gate sends. `wire.py` has the types."""

LATEST_EVENTS = 10
LABEL_PREFIX = "tollgate/"
# A query costs a point for each 100 lists, rounded, and at least one. A pull request has eight.
PULLS_FOR_A_POINT = 18

_MORE = "pageInfo { hasNextPage endCursor }"
_WHO = "{ __typename login }"
_TEXT = f"body lastEditedAt actor: author {_WHO} editor {_WHO}"
_EVENTS = """itemTypes: [PULL_REQUEST_REVIEW, ISSUE_COMMENT, LABELED_EVENT, UNLABELED_EVENT, CLOSED_EVENT,
  HEAD_REF_FORCE_PUSHED_EVENT, BASE_REF_CHANGED_EVENT, AUTOMATIC_BASE_CHANGE_SUCCEEDED_EVENT,
  REVIEW_DISMISSED_EVENT]"""

# Enough to tell whether a pull request has changed since it was read.
_SUMMARY = f"""
fragment Summary on PullRequest {{
  number state isDraft updatedAt headRefOid baseRefName reviewDecision
  latest: timelineItems(last: {LATEST_EVENTS}, {_EVENTS}) {{ nodes {{
    __typename ... on Node {{ id }} ... on PullRequestReview {{ state }}
    ... on Comment {{ body lastEditedAt }}
    ... on LabeledEvent {{ label {{ name }} }} ... on UnlabeledEvent {{ label {{ name }} }}
  }} }}
}}"""

_PARTS = f"""
fragment Facts on PullRequest {{
  ...Summary title createdAt headRefName isMergeQueueEnabled author {_WHO}
  headRepository {{ nameWithOwner }} mergeCommit {{ oid }}
}}
fragment Event on PullRequestTimelineItems {{
  __typename ... on Node {{ id }}
  ... on PullRequestReview {{ submittedAt state commit {{ oid }} {_TEXT} }}
  ... on IssueComment {{ createdAt fullDatabaseId {_TEXT} }}
  ... on LabeledEvent {{ createdAt label {{ name }} actor {_WHO} }}
  ... on UnlabeledEvent {{ createdAt label {{ name }} actor {_WHO} }}
  ... on ClosedEvent {{ createdAt actor {_WHO} }}
  ... on HeadRefForcePushedEvent {{ createdAt commit: afterCommit {{ oid }} beforeCommit {{ oid }} }}
  ... on BaseRefChangedEvent {{ createdAt previousRefName currentRefName }}
  ... on AutomaticBaseChangeSucceededEvent {{ createdAt previousRefName: oldBase currentRefName: newBase }}
  ... on ReviewDismissedEvent {{ previousReviewState review {{ id }} }}
}}
fragment Check on StatusCheckRollupContext {{
  __typename
  ... on CheckRun {{
    databaseId name conclusion title detailsUrl checkSuite {{ databaseId app {{ databaseId }} }}
  }}
  ... on StatusContext {{ name: context state creator {_WHO} }}
}}{_SUMMARY}"""
_CURSORS = ("events", "checks", "threads", "commits", "sharers", "fixes")

# The rule's lists of Apps and people are read by REST, since here another's private App is null.
_PROTECTION = """
ref(qualifiedName: $branch) { protection: branchProtectionRule {
  requiresApprovingReviews requiredApprovingReviewCount requiresCodeOwnerReviews requireLastPushApproval
  requiresConversationResolution requiresStatusChecks requiresCommitSignatures requiresLinearHistory
  requiresDeployments lockBranch restrictsPushes pushAllowances(first: 1) { totalCount }
} }"""

STANDING = f"""
query ($owner: String!, $name: String!, $branch: String!, $short: String!, $label: String!,
       $prefix: String!, $labels: String) {{
  repository(owner: $owner, name: $name) {{
    {_PROTECTION}
    mergeQueue(branch: $short) {{ id }}
    label(name: $label) {{ name createdAt }}
    labels(first: 100, after: $labels, query: $prefix) {{ {_MORE} nodes {{ name description }} }}
  }}
}}"""

UPDATED = f"""
query ($owner: String!, $name: String!, $states: [PullRequestState!], $size: Int!, $after: String) {{
  repository(owner: $owner, name: $name) {{
    pullRequests(first: $size, after: $after, states: $states,
                 orderBy: {{field: UPDATED_AT, direction: DESC}}) {{
      next: {_MORE} nodes {{
        ...Summary
        forced: timelineItems(last: 1, itemTypes: [HEAD_REF_FORCE_PUSHED_EVENT]) {{ nodes {{
          ... on Node {{ id }}
        }} }}
      }}
    }}
  }}
}}{_SUMMARY}"""

OPINIONS = f"""
query ($owner: String!, $name: String!, $number: Int!, $opinions: String) {{
  repository(owner: $owner, name: $name) {{ pullRequest(number: $number) {{
    opinions: latestOpinionatedReviews(first: 100, after: $opinions, writersOnly: true) {{
      {_MORE} nodes {{ state }}
    }}
  }} }}
}}"""


def pull_names(count: int) -> list[str]:
    return [f"pull{index}" for index in range(count)]


def _pull(n: int) -> str:
    return f"""
pull{n}: pullRequest(number: $pull{n}) {{
  ...Facts
  events: timelineItems(first: 100, after: $events{n}, {_EVENTS}) {{ {_MORE} nodes {{ ...Event }} }}
  statusCheckRollup {{
    commit {{ oid }} checks: contexts(first: 100, after: $checks{n}) {{ {_MORE} nodes {{ ...Check }} }}
  }}
  threads: reviewThreads(first: 100, after: $threads{n}) {{ {_MORE} nodes {{ isResolved }} }}
  commits(first: 100, after: $commits{n}) {{ {_MORE} nodes {{ commit {{ oid }} }} }}
  tip: commits(last: 1) {{ nodes {{ commit {{
    oid committedDate
    sharers: associatedPullRequests(first: 100, after: $sharers{n}) {{ {_MORE} nodes {{
      number state headRefOid baseRepository {{ nameWithOwner }}
    }} }}
  }} }} }}
  fixes: closingIssuesReferences(first: 100, after: $fixes{n}) {{ {_MORE} nodes {{
    number state repository {{ nameWithOwner }}
  }} }}
}}"""


def pulls(count: int) -> str:
    """Each of `pull_names` is the variable for a number, and the field that has that pull request."""
    numbers = (f"$pull{n}: Int!" for n in range(count))
    cursors = (f"${name}{n}: String" for n in range(count) for name in _CURSORS)
    return f"""
query ($owner: String!, $name: String!, $branch: String!, {", ".join([*numbers, *cursors])}) {{
  repository(owner: $owner, name: $name) {{
    {_PROTECTION} labels(first: 100, query: "{LABEL_PREFIX}") {{ totalCount nodes {{ name }} }}
    {"".join(map(_pull, range(count)))}
  }}
}}{_PARTS}"""
