# What a gate may read

Any author can read what the gate fetches for a submodule. All gates share one `git-credentials`, whose lines both give logins and list repositories. So a line for one team's gate opened that repository to every other team. A local origin's neighbours were open too, and those are often the other gates' origins.
These options were reasoned, and none was measured.

| Option | Outcome |
| --- | --- |
| Refuse only the other gates' origins | Their private submodules stay open. |
| A file of logins for each gate | It copies secrets, and every place that hides or masks that file must learn the new names. |
| Only what a gate's own list has, even if main names it | After the upgrade, main's own submodules would fail until someone had listed them. |
| **What main names, and the gate's own `may_read`** | Kept. It applies by itself wherever there are several gates. |

"What main names" is sound only if a change can't make main name a repository without reading it. A submodule is fetched before it lands. An address in `.lfsconfig` is not, if no file uses it, and it counted too. It no longer opens a submodule.

The first version applied only once the gates served several repositories, since gates of one repository hide nothing from each other. But adding the first gate of another repository then changed the others' default, and restarted them. A test of a gate that joins while others run showed that. So gates of one repository now need the list too.
