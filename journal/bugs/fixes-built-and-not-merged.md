# Two fixes were taken back before a release, and finished after it

253dbb68 and d1fc0c75 had passed only their own tests, so 0.8.0 went without them. A second reading kept half of them as they were.

| Bug | What became of its fix |
|---|---|
| A [left-out member](left-out-member-stays-full.md) stayed full, or freed its inputs too soon | Kept |
| [A retry counted a member that lacked its batch](retry-counts-member-that-skipped.md) | Replaced: it missed a change of leader, and new members |
| [What a transaction had held expired just after its commit](late-expiry-gets-no-grace.md) | Widened to a short retention, and to one that is set later |
| A [foreign epoch](old-restart-rewinds-foreign-epoch.md) rewound a consumer | Widened to transactions and admin clients |

None changes an entry or the fold, so none needs a feature level.
