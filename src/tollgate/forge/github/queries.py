"""The GraphQL that the gate sends. Each query costs one point. `wire.py` has the replies' types."""

LATEST_EVENTS = 10

_MORE = "pageInfo { hasNextPage endCursor }"
_EVENTS = """itemTypes: [PULL_REQUEST_REVIEW, ISSUE_COMMENT, LABELED_EVENT, UNLABELED_EVENT, CLOSED_EVENT,
  HEAD_REF_FORCE_PUSHED_EVENT, BASE_REF_CHANGED_EVENT, REVIEW_DISMISSED_EVENT]"""

# Enough to tell whether a pull request has changed since it was read.
_SUMMARY = f"""
fragment Summary on PullRequest {{
  number state isDraft updatedAt headRefOid baseRefName reviewDecision
  latest: timelineItems(last: {LATEST_EVENTS}, {_EVENTS}) {{ nodes {{
    __typename ... on Node {{ id }} ... on PullRequestReview {{ state }}
    ... on IssueComment {{ body lastEditedAt }}
    ... on LabeledEvent {{ label {{ name }} }} ... on UnlabeledEvent {{ label {{ name }} }}
  }} }}
}}"""

_PROTECTION = f"""
ref(qualifiedName: $branch) {{ protection: branchProtectionRule {{
  requiresApprovingReviews requiredApprovingReviewCount requiresCodeOwnerReviews requireLastPushApproval
  requiresConversationResolution requiresStatusChecks requiredStatusChecks {{ context app {{ databaseId }} }}
  requiresCommitSignatures requiresLinearHistory requiresDeployments lockBranch restrictsPushes
  pushers: pushAllowances(first: 100, after: $pushers) {{ {_MORE} nodes {{ actor {{
    __typename ... on User {{ login }} ... on Team {{ login: combinedSlug }}
  }} }} }}
}} }}"""

STANDING = f"""
query ($owner: String!, $name: String!, $branch: String!, $label: String!, $pushers: String) {{
  repository(owner: $owner, name: $name) {{ label(name: $label) {{ createdAt }} {_PROTECTION} }}
}}"""

UPDATED = f"""
query ($owner: String!, $name: String!, $states: [PullRequestState!], $size: Int!, $after: String) {{
  repository(owner: $owner, name: $name) {{
    pullRequests(first: $size, after: $after, states: $states,
                 orderBy: {{field: UPDATED_AT, direction: DESC}}) {{
      next: {_MORE} nodes {{ ...Summary }}
    }}
  }}
}}{_SUMMARY}"""

PULL = f"""
query ($owner: String!, $name: String!, $branch: String!, $number: Int!, $pushers: String,
       $events: String, $checks: String, $threads: String, $commits: String, $fixes: String) {{
  repository(owner: $owner, name: $name) {{
    {_PROTECTION}
    pullRequest(number: $number) {{
      ...Summary title headRefName author {{ __typename login }} headRepository {{ nameWithOwner }}
      events: timelineItems(first: 100, after: $events, {_EVENTS}) {{ {_MORE} nodes {{
        __typename ... on Node {{ id }}
        ... on PullRequestReview {{ submittedAt state actor: author {{ __typename login }} commit {{ oid }} }}
        ... on IssueComment {{
          createdAt fullDatabaseId body lastEditedAt actor: author {{ __typename login }}
        }}
        ... on LabeledEvent {{ createdAt label {{ name }} actor {{ __typename login }} }}
        ... on UnlabeledEvent {{ createdAt label {{ name }} actor {{ __typename login }} }}
        ... on ClosedEvent {{ createdAt }}
        ... on HeadRefForcePushedEvent {{ createdAt commit: afterCommit {{ oid }} }}
        ... on BaseRefChangedEvent {{ createdAt currentRefName }}
        ... on ReviewDismissedEvent {{ previousReviewState review {{ id }} }}
      }} }}
      statusCheckRollup {{ commit {{ oid }} checks: contexts(first: 100, after: $checks) {{ {_MORE} nodes {{
        __typename
        ... on CheckRun {{
          databaseId name conclusion title detailsUrl checkSuite {{ app {{ databaseId }} }}
        }}
        ... on StatusContext {{ name: context state creator {{ __typename login }} }}
      }} }} }}
      threads: reviewThreads(first: 100, after: $threads) {{ {_MORE} nodes {{ isResolved }} }}
      commits(first: 100, after: $commits) {{ {_MORE} nodes {{ commit {{ oid }} }} }}
      fixes: closingIssuesReferences(first: 100, after: $fixes) {{ {_MORE} nodes {{
        number state repository {{ nameWithOwner }}
      }} }}
    }}
  }}
}}{_SUMMARY}"""
