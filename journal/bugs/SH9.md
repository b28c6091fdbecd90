# SH9. A bug whose description is lost

State: unknown.

**What is known.** A bug with this id was described on a branch named `founder`, which was never merged and no longer exists. No other bug here has an id that starts with SH.

Who found it, how it showed and what caused it are not known. So it has no test, and nobody can say whether it is fixed, or is filed under another id.
