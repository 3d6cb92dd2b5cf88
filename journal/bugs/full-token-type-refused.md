# Tokens typed `application/at+jwt` were refused

**Found by** a model tester of the operator's tools, by reading. The test below confirmed it.

**How it showed.** A valid token was refused if its `typ` had the whole media type.

**Cause.** `JwtVerifier` listed only the short forms, and Nimbus compares types as text.

**Fix.** It lists `application/at+jwt` and `application/jwt` too. Other types, such as `logout+jwt`, are still refused. It costs nothing.

**Test.** `OAuthTest.takesBothSpellingsOfAnAccessTokensType`.
