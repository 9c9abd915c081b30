# A control character in a response's header was blamed on the function's end

**Found by** a model tester of calls. The client got 502, "The function stopped before it answered". Stock workerd sends such a header as it is. Between a stub and its object it already passed.

**Cause.** HTTP forbids these characters, and hyper refuses the whole response. The node took that for a broken connection.

**Fix.** The 502 now says what is wrong. The response is still refused: hyper's header values can't hold such a byte, on the way to a client or to another node. Dropping or changing the header would be a wrong answer that nobody sees.

**Test.** `calls::ends::a_response_with_a_control_character_in_a_header_is_refused_as_that`.
