# Squashes

libgit2's signatures and a decoded message can't hold all that git accepts, and git's rule for what is a trailer has many corners. So git
reads the originals, and the commit is written as bytes. One message has its block of trailers moved to the end. Several keep their text
whole, and their trailers are repeated there once. A quoted `Tollgate-Change` would turn its block into prose, so there it gets a prefix.
