# Fills in a template of this directory from the environment:  jq -Rs -f render.jq gateway-policy.json
# PREFIX is as for duplexfs gateway --prefix. Each place in a template needs it in another form.
(env.PREFIX // "" | if . == "" or endswith("/") then . else . + "/" end) as $prefix
| (env + {
    PREFIX: $prefix,
    # Only a bucket that is replicated has such a role.
    REPLICATION_ROLE: (env.REPLICATION_ROLE // env.OPERATOR_ROLE),
    # A policy reads these three characters as wildcards or variables.
    ARN_PREFIX: ($prefix | gsub("(?<character>[*?$])"; "${\(.character)}")),
    # The filter of a notification is URL-encoded, with + for a space.
    EVENT_PREFIX: ($prefix | split("/") | map(@uri | gsub("%20"; "+") | gsub("\\*"; "%2A")) | join("/"))
  }) as $values
| gsub("\\$\\{(?<name>[A-Z_]+)\\}";
    ($values[.name] // error("the environment variable \(.name) is not set")) | tojson | .[1:-1])
| fromjson
