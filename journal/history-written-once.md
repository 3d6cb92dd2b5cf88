# History is written once, and checked once

**Problem.** A `packs` target wrote 2.2 bytes for a copied one, as history shared packs with live records and was merged with them.
