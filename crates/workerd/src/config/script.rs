//! Puts glue in front of a service-worker script, and keeps what only the start of a script can say.

use std::collections::BTreeSet;

use serde_json::json;

const SHIELD: &str = include_str!("../../glue/shield.js");
/// Those that the glue uses.
const LOWERCASE_GLOBALS: [&str; 4] = ["clearTimeout", "crypto", "globalThis", "setTimeout"];
/// The language's own that the glue uses. Unlike workerd's, a script's `function` replaces one before any code runs.
const UNSHIELDED: &str = "Array ArrayBuffer Date Error Function JSON Map Math Number Object Promise Proxy Reflect Set Symbol TypeError Uint8Array WeakMap";
const LINE_ENDS: [char; 4] = ['\n', '\r', '\u{2028}', '\u{2029}'];

/// Runs some of the glue's modules, and then `statements`, before the script. They go on
/// its first line, to keep its line numbers.
pub(super) fn prepend(script: &mut String, modules: &[&str], statements: &str) {
    if script.starts_with("#!") {
        script.replace_range(..2, "//");
    }
    let directive = if is_strict(script) { "'use strict';" } else { "" };
    // In a block, the declaration reaches the global object only once it is evaluated, or in strict code never.
    if script.lines().any(replaces_a_built_in) {
        *script = format!("{{{script}\n}}");
    }
    let code = modules.iter().map(|source| on_one_line(source)).collect::<String>();
    let names = Vec::from_iter(possible_globals(&code));
    let glue = format!("({{ {} }}) => (() => {{ 'use strict'; {code} {statements} }})()", names.join(","));
    script.insert_str(0, &format!("{directive}({})(this, {}, {glue});", on_one_line(SHIELD), json!(names)));
}

/// A line that is not indented is taken to be at the top level.
fn replaces_a_built_in(line: &str) -> bool {
    let declared = line.strip_prefix("async ").unwrap_or(line).strip_prefix("function");
    let name = declared.and_then(|it| it.split_once('(')).map(|(name, _)| name.trim_matches([' ', '*']));
    name.is_some_and(|name| UNSHIELDED.split(' ').any(|built_in| built_in == name))
}

fn on_one_line(module: &str) -> String {
    let lines = module.lines().map(str::trim_start);
    let code = lines.filter(|line| !line.starts_with("//") && !line.starts_with("import "));
    code.flat_map(|line| [line.strip_prefix("export ").unwrap_or(line), " "]).collect()
}

/// A word that is no global does no harm among these.
fn possible_globals(code: &str) -> BTreeSet<&str> {
    let words = code.split(|it: char| !it.is_ascii_alphanumeric());
    words
        .filter(|word| word.starts_with(|it: char| it.is_ascii_uppercase()))
        .chain(LOWERCASE_GLOBALS)
        .collect()
}

/// Whether one of the strings that are the script's first statements is `use strict`.
fn is_strict(mut rest: &str) -> bool {
    while let Some((text, after)) = string_at(skip_comments(rest)) {
        rest = skip_comments(after);
        let is_on_new_line = after[..after.len() - rest.len()].contains(LINE_ENDS);
        match rest.strip_prefix(';') {
            Some(next) => rest = next,
            None if rest.is_empty() || (is_on_new_line && !goes_on(rest)) => {}
            None => return false,
        }
        if text == "use strict" {
            return true;
        }
    }
    false
}

/// Whether a line continues the expression before it.
fn goes_on(line: &str) -> bool {
    let word = line.split(|it: char| !it.is_alphanumeric() && it != '_' && it != '$').next();
    let is_operator = line.starts_with(|it| "([`.,?=<>+-*/%&|^".contains(it)) || line.starts_with("!=");
    (is_operator && !line.starts_with("++") && !line.starts_with("--"))
        || matches!(word, Some("in" | "instanceof"))
}

fn skip_comments(mut code: &str) -> &str {
    loop {
        code = code.trim_start_matches(|it: char| it.is_whitespace() || it == '\u{feff}');
        code = if let Some(comment) = code.strip_prefix("/*") {
            comment.split_once("*/").map_or("", |(_, rest)| rest)
        } else if ["//", "<!--", "-->"].iter().any(|start| code.starts_with(start)) {
            code.trim_start_matches(|it| !LINE_ENDS.contains(&it))
        } else {
            return code;
        };
    }
}

/// The source text of the string that `code` starts with, and what follows it.
fn string_at(code: &str) -> Option<(&str, &str)> {
    let quote = code.chars().next().filter(|it| matches!(it, '\'' | '"'))?;
    let mut is_escaped = false;
    code[1..].split_once(|it| {
        let is_end = it == quote && !is_escaped;
        is_escaped = it == '\\' && !is_escaped;
        is_end
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_directive_makes_a_script_strict() {
        for script in [
            "'use strict'",
            "\u{feff}/* a */ // b\r\"use strict\"; x",
            "'it\\'s'; 'b'\n'use strict' // c\n!function () {}()",
            "'use strict'/*\n*/index = 1",
        ] {
            assert!(is_strict(script), "{script}");
        }
        for script in [
            "x; 'use strict'",
            "// 'use strict'",
            "'use strict'.length",
            "'use strict'\n(function () {})",
            "'use strict'\nin {}",
            "'use\\x20strict'",
            "'a' + 1; 'use strict'",
            "/* 'use strict'",
        ] {
            assert!(!is_strict(script), "{script}");
        }
    }
}
